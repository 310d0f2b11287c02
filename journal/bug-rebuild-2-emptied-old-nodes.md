# Two emptied nodes of 0.2.0 elected a stale replica (rebuild-2)

**Found** by an independent tester (a model), area recovery.

**How it showed.** The shard served without acknowledged mail, and reused its UIDs.

**Cause.** The fence counts the peers that report `started_empty`, which 0.2.0 does not send.

**Fix.** An earlier release with an empty log and no discarded entry counts as emptied. A stale replica that itself runs 0.2.0 makes no such check.

**Tests.** `MultipleFaultTest.emptyLogOfAnEarlierReleaseCountsAsAnEmptyStart` failed with the fix disabled. `emptied_old_nodes_elect_stale_replica.py` passes.
