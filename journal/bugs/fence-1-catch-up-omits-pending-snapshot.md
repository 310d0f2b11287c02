# fence-1: a recovered shard never gets a pending snapshot again

**Found by** an independent tester (a model).

**How it shows.** A stopped shard keeps a snapshot pending. Another shard records it, commits an undo with `--until` that snapshot, and loses both in a forced recovery.
It does not repeat the commit, so restored mail is discarded again, while the undo is `committed` without an error. The snapshot becomes `complete`, but that shard refuses a rewind to it as reclaimed.

**Cause.** `CatchUpTask.createRequest` sends only completed snapshots, and the running `SnapshotTask` does not ask a shard twice. The shard refuses the undo's steps, which `CatchUpTask.onRefusal` only logs.

**Test.** `history/fence_catch_up_omits_pending_snapshot`. Open.
