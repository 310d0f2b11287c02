# A clock dispute outlasted the node with the wrong clock (record-2)

**Found by** an independent tester (a model), area core. It is a regression from the fix of W4.

**How it showed.** After a full stop, the survivor of a forced recovery met one node with a wrong clock. That node was stopped, and the
survivor accepted no mail in the next 120 s.

**Cause.** `ClusterClock.synchronize` returns early with fewer than two samples, so nothing ended the dispute.

**Fix.** A dispute ends 5 s after the last sample that disagreed. One lost sample does not end it.

**Test.** `ClusterClockTest.disputeEndsOnceTheOtherClockHasStoppedAnswering`, which failed without the fix.
`clock_dispute_outlasts_stopped_node.py` exits with 0 in both scenarios.
