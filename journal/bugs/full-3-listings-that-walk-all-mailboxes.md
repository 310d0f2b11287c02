# `alias list` and `undo report --unchanged` took minutes with 2 million mailboxes (full-3)

**Found by** an independent tester (a model), at full size.

**Cause.** Both read one shard after another. `alias list` also fetched every mailbox, and the report printed nothing before its last row.

**Fix.** `alias list` uses [`GET /aliases`](tools-8-aliases-outlive-their-mailbox.md). A page of the report asks one shard in eight at once, at most 32, and a listing that takes over a second prints its rows as they arrive.

**What remains.** Neither was timed at full size. The report still replays each mailbox from its history, so it takes far longer than the undo's replay, and it shows no percentage.

**Tests.** `UndoRulesIT` and `UndoRetentionIT` check the results.
