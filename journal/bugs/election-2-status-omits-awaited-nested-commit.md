# election-2: a commit's status does not name the nested commit that it waits for

**Found** by an independent tester (a model).

**How it shows.** While a nested commit is paused, the wider one stays `committing` and running. Its status has no `waiting_for_undo`, blocked shard or failed mailbox.

**Cause.** Only `UndoLeader.runDirective` sets `awaited_undo`, for a commit that has not begun. `StepWorker` defers a reserved mailbox without reporting it.

**Test.** `history/election_status_omits_awaited_nested_commit.py`.

**Fix.** The shard reports the nested undo in `awaited_undo`. `ConcurrentUndoTest.commitOfAMailboxOvertakesThatOfAll` shows it, and the script now passes.
