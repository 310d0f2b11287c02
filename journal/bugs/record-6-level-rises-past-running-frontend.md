# The feature level rose past a running front-end of the old release (record-6)

**Found by** an independent tester (a model), area core. It is a regression from the fix of H16.

**How it showed.** The link between a front-end of 0.2.0 and the coordinator's leader failed for 15 s. The level rose, and that front-end delivered no more mail.

**Cause.** `UpgradePlanner` took the leader's own lack of heartbeats for the front-end's absence.

**Fix.** A storage node's heartbeat names the front-ends that report to it, and the planner waits for those.

**Limit.** A node that no coordinator replica hears cannot be told from a dead one, and a storage node reports to the leader alone. Either is
still refused until it is upgraded, which is the cost of H16's fix.

**Test.** `UpgradePlannerTest.frontendThatOnlyAnotherNodeHearsIsAwaited`, which failed without the fix. `upgrade_locks_out_running_frontend.py` exits with 0.
