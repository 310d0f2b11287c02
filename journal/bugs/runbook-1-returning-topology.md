# Returning nodes brought a higher topology epoch (runbook-1)

**Found by** an independent tester (a model), area tools.

**How it showed.** The lost history had moved the shard off the survivor. When its nodes returned, front-ends followed their map, and either found
no leader or served the lost history.

**Cause.** Every node takes the larger epoch, and a forced recovery did not raise it.

**Fix.** From feature level 3, a recovered coordinator starts a new generation in the epoch's upper bits. The number of recoveries alone can repeat, so
the time follows it. Offers carry the epoch, so nodes whose old coordinator has a quorum learn of it too.

Raising the epoch alone would strand a shard that had moved and was not recovered, or delete most of its replicas. A returning node therefore keeps
its topology, and sends it to the coordinator, until each later placement in it is merged or that shard has had a leader under the new topology.

**What it left.** If a shard is recovered from a replica that had been moved away, and the coordinator is not recovered but returns, its topology wins.
That is [topology-1](topology-1-returning-coordinator.md).

**Tests.** `CoordinatorTest.recoveredCoordinatorOutranksALostTopologyAndKeepsItsMoves` failed without the fix, and `TopologyStoreTest` covers the merge.
Both scenarios of `returning_topology_hides_recovered_shard.py` pass.
