# `MailrewindUndoBlocked` stayed silent while an undo waited for a shard

**Found by** an independent tester (a model) in the area operator: `undo status` listed a blocked shard, and the gauge was zero.

**Cause.** The gauge read the logged summary, which is written only when a step ends.

**Fix.** It asks the running step, as `undo status` does. That includes a verification.

**Test.** `CoordinatorTest.unavailableShardCountsAsBlockedBeforeTheStepEnds`, which failed with the logged summary.
`undo_blocked_alert_stays_silent.py` now exits 0.
