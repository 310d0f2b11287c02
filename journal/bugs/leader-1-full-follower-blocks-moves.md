# leader-1: a follower with a full disk kept moves between other nodes from ending

Found by an independent tester (a model). The [first cause](quorum-1-quorum-7-hand-overs.md) had been fixed, but the script still failed.

**Cause.** The old replica keeps its data until every member has the new configuration. A follower with a full disk accepts only the entries that a
commit needs from it, so it never received that one.

**Fix.** The leader also requires entries of such a follower while it lacks the configuration and at most 1,000 entries.

**Cost.** Those entries use the follower's reserve, or up to 64 MiB of its preallocated log.

**A follower that is further behind** never confirmed the configuration, so the old replica stayed. The planner now moves such a member too, if another node has space.

**A drain without a destination cannot end.** In the script's `drain` case, three shards can leave the drained node only for the full one. Ending the drain would
leave them two replicas. `cluster status` now says why it waits. The script first demanded the end; it now demands that the other moves end, that the status names
the obstacle, and that the drain ends once the disk has space.

**Tests.** `LeaderProgressTest.followerWithoutDiskSpaceDoesNotBlockAMove`, `FullNodePlacementTest.fullMemberThatCannotConfirmAMoveIsReplaced` and
`ClusterDiagnosisTest.drainWithoutADestinationIsAProblem`; `history/leader_full_follower_blocks_moves.py`.
