# `alias list` and `undo report --unchanged` took minutes with 2 million mailboxes (full-3)

**Found by** an independent tester (a model), at full size.

**Cause.** Both read one shard after another. `alias list` also fetched every mailbox, and the report printed nothing before its last row.

**Fix.** `alias list` uses [`GET /aliases`](tools-8-aliases-outlive-their-mailbox.md). A page of the report asks one shard in eight at once, at least 3 and at most 32, and a listing that takes over a second prints its rows as they arrive.

A shard's page now also ends after 400 ms, and each response has the share of the mailbox ids that the listing has passed, which the command shows.

With 4,000 mailboxes and 160,000 deliveries on one node, and other load on the machine, the first of 4,000 rows came after 1.6 to 1.7 s and the last after 1.9 to 2.5 s,
in three runs. The undo's rewind and replay took 3.4 s.

**runbook2-6.** Without `--id`, each page selected the default undo anew, so another operator's commit ended the listing early with status 0. The page token now names the undo
and its revision; a revised repair gets 409.

**More shards at once.** `limits/unchanged_report_outlasts_replay.py` has 100,000 deliveries on 12 shards. Each row is one cluster's best of three, on a machine with a load above 150.

| Shards at once | Listing | Replay | |
| --- | --- | --- | --- |
| 1 | 1.35 s | 0.75 s | Before |
| 3 | 0.70 s | 0.72 s | Kept |
| 12 ([`undo-limits.patch`](../patches/undo-limits.patch)) | 0.23 s | 0.54 s | Not kept: inspections run on the undo's workers, so a listing could occupy all of them during a commit |

The script passes in each case, so it does not show the bug. At full size the limit of 32 calls applies, which bounds a response, and neither change helps.

**What remains.** At full size (3d2dfec82, one run, no traffic), `alias list` took under 1 s. The report printed its first row after 2 s and the last of 2,326 lines after 45 s, against 10.9 s for the undo. The report still replays each mailbox from its history, so it takes far longer than the undo's replay.

**Tests.** `UndoRulesIT` and `UndoRetentionIT` check the results. `UnchangedVerdictsTest`, `CommandLineTest.listingOfUnchangedEmailsShowsItsProgress`, and `history/runbook2_unchanged_listing_switches_undo`.
