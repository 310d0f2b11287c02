# recovery-1: re-created replicas elect an outdated node

**Found by** an independent tester (a model), area recovery.

**How it showed.** storage1 died, and a shard moved from nodes 1, 2, 3 to 4, 5, 6. Two replicas then began to move back to
nodes 2 and 3, and all nodes restarted, 1 to 3 first. storage1 was elected, served without 10 acknowledged emails, and
accepted 5 that were lost later. No disk had failed.

**Cause.** A move deletes a replica with its log and term. Re-created under the same address, it is an emptied disk that
the fence did not count as one, and there can be two. storage1's old configuration was the only one reported, all its
voters had answered, and so all three fences lifted.

**Fix.** Each report carries the hosts of its node's placement. If a voter of the newest known configuration is
incomplete, the fence also needs answers from all those hosts but one. The hosts include the three members of the last
settled configuration. One of them may be silent and one may have lost its disk, and the third still names a newer
configuration. The rule is part of `RecoveryFence`, and applies to the outdated node as well as to the empty ones.

**Rejected.** Waiting for all hosts would block every rebuild, because the dead node is still a host. A new replica that
the configuration lists as a learner therefore waits for nobody new. A tombstone with the deleted replica's term and
position would miss a retired machine that is emptied and added again, and every replica that 0.2.0 deleted.

**Cost.** An emptied voter waits if two hosts of a moving group are down.

**Tests.** `OutdatedReplicaTest.recreatedReplicasDoNotElectANodeThatMissedTheMove` failed with this rule and that of
two emptied voters disabled. `MoveModel` in `RecoveryFenceTest` finds the loss without both, and with a restored disk
without this rule alone. It assumes that all members hold the new configuration before an old replica is deleted. The
coordinator now waits for that, so a drain lasts while another member of the group is down; `PlacementPlannerTest` failed without
it. It does not wait if the former replica's node is dead, which must stay removable. A loss through that exception needs a second
dead member, an unrecognized restore and a silent host as well.
`recreated_replicas_lift_fence.py` exits with 0 in both scenarios.
