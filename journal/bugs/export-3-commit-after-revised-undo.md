# A commit applied a colleague's next undo (export-3)

**Found by** an independent tester (a model), area backups.

**How it showed.** A colleague revised and committed an undo, and replayed another. The first operator's `undo commit` applied that one.

**Cause.** The fix of ops-1 knew only the last author of an earlier undo.

**Fix.** After any undo that had an `undo repair`, one session cannot commit another's repair without a revision.

**Test.** `CommandsTest.authorOfACommittedUndoNeedsARevisionForTheRepairOfAnotherSession(true)` failed without the fix.
`operator/commit_after_replaced_repair_takes_next_undo` passes.
