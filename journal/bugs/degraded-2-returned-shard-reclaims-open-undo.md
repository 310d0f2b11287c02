# A returned shard reclaimed the history of an open undo

**Found by** an independent tester (a model), on five nodes with a retention of 60 s.

**How it showed.** A repair was replayed with `--allow-unavailable` while one shard was stopped. The shard returned with the rewind point, and the
commit followed 85 s later. It left that shard out, so its discarded mail was lost, and `undo commit` exited with 0. With the default retention,
this needs a rewind point that leaves the window between the shard's return and the commit.

**Cause.** Only a directive pins a shard's history, and the coordinator sent none between the end of the replay and the commit.
The exit status depended only on the undo's state.

**Wrong guess.** That a shard which stays stopped beyond the window loses the point. It does not: its retention clock stops with it.

**Fix.** `OmittedShardTask` repeats the finished step's directive to the omitted shards until each answers. It logs nothing, so the preview stays as it was reviewed.
Sending only a rewind would save the shard a replay, but two different directives would then share a sequence. A commit that omits a shard exits with 1.

**Tests.** `tests/bug-tests/recovery/returned_shard_reclaims_open_undo.py` and `CommandLineTest`.
