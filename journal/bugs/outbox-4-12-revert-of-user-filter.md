# outbox-4, outbox-12: a revert used the wrong script

Found by an independent tester (a model). Reverting the first of two equal `--user-filter` repairs reactivated a discarding script. A revert also ran the faulty script on the
mail since the repair, and forwarded it.

**Cause.** A replay found a repair's script only in the rows that its cutover wrote, and an equal script wrote none. One timeline of
scripts served both the deliveries and the end state.

**Fix.** A repair in force installs its source on any timeline that lacks it, from the row that was active live. `ScriptPlan` gives a
delivery the scripts under the plan's repairs *and* those that were in force live at that time. Keeping the recorded results instead
would also have kept a hijacker's forward that a third undo cancels. A user's edit of the installed script stays active after the revert.
Reverts of 0.4.0 keep their results.

**Cost.** The script verbs of a mailbox are applied again at each cutover that changes this set.

**Test.** `UserFilterUndoTest.revertKeepsTheScriptOfALaterEqualRepair` and `revertLeavesTheMailAndTheEditsAfterTheRepair`
