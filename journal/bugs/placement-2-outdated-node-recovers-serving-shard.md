# A node with an old topology recovered a shard that had a leader (placement-2)

**Found by** an independent tester (a model), area placement.

**How it showed.** A node returned while every node that it knew was down. Two nodes added since still served a shard. It saw no leader, so
`cluster force-recover` through it replaced that shard with its own old replica.

**Cause.** The added nodes offered their topology, but a node fetched an offer only after a recovery of the coordinator.

**Fix.** A node fetches every offered topology with a higher epoch. By reading, one that was removed from the cluster can still miss the offers.

**Tests.** `TopologyDiscoveryTest.outdatedNodeFetchesTheTopologyThatAnUnknownMemberOffers` and `stale_node_recovers_shard_with_leader.py`.
The first fails without the fix, and both pass.
