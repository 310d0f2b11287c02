# Times from a wrong clock refused valid repairs

**Found by** the developers' review, and shown by an independent tester (a model) in the area operator: `--revert-undo` was refused
with the advice to use the very rewind point that was given.

**Cause.** `RepairValidator` compared recorded times, and a record that a wrong clock stamped kept its time for good.

**Fix.** From feature level 3, `EventOrder` takes the order of events from the audit log, which is in log order. Clamping the times
instead would put later records of the right clock before them. A wrong time that is in the past and in order with all others cannot
be detected.

**Test.** The two cases of `CommandsTest` with a clock error. `future_time_blocks_revert.py` now exits 0.
The Java tests failed without the fix.
