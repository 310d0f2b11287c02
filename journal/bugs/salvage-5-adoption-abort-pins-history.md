# An undo that an adoption aborted kept its history pinned (salvage-5)

**Found** by an independent tester (a model), area recovery.

**How it showed.** No undo was open, but the shard reclaimed no history.

**Cause.** The coordinator sent no abort, because the adopted commit would replace the shard's step. But a shard does not log the repeat
of a commit that it has finished.

**Fix.** The abort stays pending until the adopted commits have ended, and then gets a new sequence.

**Tests.** `CommandsTest.abortByAnAdoptionIsSentAfterTheAdoptedCommit` failed with the fix disabled. `adoption_abort_keeps_history_pinned.py` passes.
