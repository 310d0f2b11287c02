# stuck-commit: a commit that waited for a stopped shard could not be reverted

- **Found by:** the developers, as a limit of [`--allow-unavailable`](../design/concurrent-undos.md).
- **Symptom:** a wrong repair stayed in force on all running shards until the last stopped one had returned. Both its revert and a corrected repair were refused.
- **Cause:** nothing ordered two undos on a shard that had received neither.
- **Fix:** from feature level 5, the later undo's directives list the unfinished commit in `preceding_undos`, and a shard accepts them only once it has finished that commit.
  The coordinator drops the entry when the commit ends, which covers a shard that it had to leave out. The choice of the active filter counts such a commit as in force, and a catch-up repeats it before the later undos.
- **What remains:** `undo verify` waits for every shard, by its meaning.
- **Cost:** the users of a returning shard get a notice from each undo.
- **Tests:** `ConcurrentUndoCommandsTest.laterUndoFollowsADegradedCommitOnEachShard`, `ConcurrentUndoTest.replayWaitsForAPrecedingCommitThatTheShardLacks` and the script `degraded_commit_blocks_revert`.
