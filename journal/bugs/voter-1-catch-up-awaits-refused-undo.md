# voter-1: a resumed shard waited without end for an undo that it had refused

- **Found by:** an independent tester (a model). It is a regression of the fix of [stuck-commit](stuck-commit-cannot-be-reverted.md).
- **Symptom:** after `cluster resume`, two degraded commits stayed `committing`, and the shard accepted no undo. It had reclaimed the first one's rewind point.
- **Cause:** the catch-up polled the second undo, which waited for the first. Only the first one's own task could end it, and the shard refused that task until the catch-up had ended.
- **Fix:** the catch-up removes a refused commit from the `preceding_undos` of its later steps. A shard in its catch-up also accepts the directives of a commit that it is running, with an equal extent,
  so that its failed mailboxes are reported and can be skipped.
- **Tests:** `CatchUpTaskTest.laterUndoDoesNotWaitForACommitThatTheShardHasRefused`, `ForcedRecoveryTest.catchUpAdmitsADirectiveOfTheRunningStageOnly` and the script `voter_catch_up_awaits_refused_undo`.
