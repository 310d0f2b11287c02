# A returning coordinator deleted a recovered shard (topology-1)

**Found by** reading the code after the fix of runbook-1, and as placement-1 by an independent tester (a model), area placement.

**How it showed.** A node was down while its replica was rebuilt elsewhere. Later it ran alone, and `cluster force-recover --group 0` recovered
only the shard. When the other nodes returned, the five emails acknowledged since were on no node, and the cluster was healthy.

**Cause.** The returning coordinator's topology did not list the survivor, so it deleted its replica. It wrote no files, because it looked for
unshared mail only if the shard's *leader* had had a recovery.

**Fix.** The command refuses a shard without the coordinator unless the coordinator has a leader, or one of the two groups has a reachable
majority with data. With the coordinator, the recovered topology wins. A manual run showed that the coordinator can be recovered from an emptied node
if all its disks are lost. A replica whose own log has a recovery now also writes its mail to files before it is deleted.

Moving the shard back to the survivor was not built: a survivor that the operator had abandoned would displace the history that has served since.

**The rest (placement-1), in 0.4.0.** The majority that answers can itself be outdated, if two of its nodes were replaced, so both exceptions are gone.
Below feature level 3, a recovered coordinator's topology does not win, so a moved replica with more recoveries than its leader is no longer deleted:
it is reported as conflicting until an operator discards it. It does not run, because as a sole voter it would lead.
Scripts that recovered a shard before the coordinator now use the other order. Those that need a write before the catch-up freeze the coordinator's node.

**topology-2.** In `abandoned_recovery_keeps_its_topology.py` the old majority resumes, and the survivor returns. Its replicas are discarded,
but its topology has the higher generation, so it adopts no other. By reading, a node that misses a heartbeat can fetch that topology too.
The coordinator could raise its own generation when it hears of a higher one, but an outdated coordinator would then displace a recovered one.
So the raise follows the operator's discard: `cluster force-recover` logs `outrank_topology` with the highest epoch that a node reports, from feature level 5.
It renews each placement's epoch, or the survivor would defer the new topology. The generation then counts a recovery that the coordinator's term lacks, so the topology stores that
difference; otherwise the next real recovery would raise nothing. The test is `CommandsTest.topologyOutranksAnAbandonedOneAndYieldsToTheNextRecovery`.
If the running nodes adopt the survivor's topology first, it wins, as that of any recovery does.

**Tests.** `returning_coordinator_deletes_recovered_shard.py` failed before the fix and passes.
`RecoveryTest.shardThatMayHaveMovedIsRefusedWithoutTheCoordinator` and `GroupHostTest.mailIsKeptBeforeTheDeletionIfTheLeaderHasNoGap` fail
without it. Two scripts used the refused order as their setup, and keep their checks: `slow_clock_extends_adopted_commit.py` now recovers both groups in
one command, and `lost_until_point_follows_later_writes.py` starts a second node for its second recovery.
