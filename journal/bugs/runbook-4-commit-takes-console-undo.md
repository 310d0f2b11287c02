# A commit applied a colleague's next undo from the console (runbook-4)

**Found by** an independent tester (a model), area tools.

**How it showed.** As in export-3, but the colleague previewed the second undo in the console.

**Cause.** The fix of export-3 exempted a repair whose author sent no `Client-Session`, and the console sends none.

**Fix.** The exemption is gone, which also covers other callers of the API.

**Tests.** `CommandsTest.authorOfACommittedUndoNeedsARevisionForTheRepairOfAnotherSession` failed for an author without a session before the fix.
`commit_takes_next_undo_of_console.py` passes.
