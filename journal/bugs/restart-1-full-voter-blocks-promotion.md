# restart-1: a disk that filled while another voter was demoted stopped the shard

**Found by** an independent tester (a model), in recovery. Release 0.2.0 has it too.

**Symptom.** One node is down for 15 s and is demoted. A second node's disk then falls below half of its reserve, a user flags an
email, and the first node returns. No delivery was accepted in the 120 s watched, although two nodes had space.

**Cause.** The leader logged an essential command, which the full voter refused. The promotion of the returned node followed
that entry, and needed the full voter too.

**Fix.** Heartbeat responses now say how full a disk is (`DiskPressure`). A leader logs no command that no quorum would
store. While it cannot commit without an exhausted follower, its heartbeat asks that follower to accept entries. A follower
with almost no space is asked only during a membership change or before the leader's first commit, and takes 64 MiB at most.

**Cost.** None in the log's format. A follower of 0.2.0 ignores the request, and behaves as before.

**Test.** `FullDiskTest.returningReplicaIsPromotedAlthoughAVoterHasFilledUp`, with a third of the reserve free and with
nothing free. Both cases failed with the request disabled. `recovery/full_voter_blocks_promotion.py` now exits with 0.
