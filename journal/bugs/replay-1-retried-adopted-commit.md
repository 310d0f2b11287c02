# A retry of an adopted commit blocked all undos (replay-1)

**Found by** an independent tester (a model), area undo.

**How it showed.** `undo commit`, or a pause, on the first of two adopted commits left both `committing` permanently.

**Cause.** The command raised the first commit's sequence above the second's. The coordinator then sent the second, which the shard ignored.

**Fix.** Later undos wait for an unfinished commit, and get new sequences when it ends. See [record-1](record-1-adopted-commit-omits-shard.md).

**Test.** `CommandsTest.laterAdoptedCommitWaitsForTheRetryOfAFailedOne` fails without the fix. `retried_adopted_commit_blocks_undos.py` passes.
