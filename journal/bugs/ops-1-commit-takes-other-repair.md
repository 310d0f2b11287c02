# A commit applied a colleague's repair (ops-1)

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** After an abort and a failed undo, `undo commit` without a revision committed the repair of another login session.

**Cause.** `UndoCommands.mayReplaceReviewedRepair` looked only at the previous undo, so a failed or committed one hid the abort.

**Fix.** Every undo that was aborted within the hour counts. So does any earlier undo whose repair the committing session set,
because a colleague may also have committed it. Both need feature level 3.

**Test.** `CommandsTest.abortRequiresARevisionDespiteAnInterveningUndo` and `authorOfACommittedUndoNeedsARevisionForTheRepairOfAnotherSession`
failed without the fix. `operator/commit_after_failed_undo_takes_other_repair` passes.
