# Two emptied nodes of 0.2.0 elected a stale replica (rebuild-2)

**Found** by an independent tester (a model), area recovery.

**How it showed.** The shard served without acknowledged mail, and reused its UIDs.

**Cause.** The fence counts the peers that report `started_empty`, which 0.2.0 does not send.

**Fix.** An earlier release with an empty log and no discarded entry counts as emptied. A stale replica that itself runs 0.2.0 makes no such check.

**Tests.** `MultipleFaultTest.emptyLogOfAnEarlierReleaseCountsAsAnEmptyStart` failed with the fix disabled. `emptied_old_nodes_elect_stale_replica.py` passes.

**A review by a second model** found two further cases.

- The stale replica was only paused, so its fence stayed lifted and checked nothing. `EmptiedPeers` now ignores the pre-vote of an emptied peer of an
  earlier release until every other voter has reported no empty start. So a group waits if its leader fails while such a peer catches up, unless the
  follower has probed both since that peer's start, which it does every 10 s.
- An emptied peer that had received a part of the log did not count. Its `incomplete` flag now suffices.

`unfencedReplicaIgnoresThePreVotesOfTwoEmptiedPeersOfAnEarlierRelease` and the extended test above failed with these fixes disabled. So did the script's
scenario `frozen` (5 emails missing, a UID reused), which passes with them. Its first version passed without a fix, because the paused node found the emails in its socket buffers.

**A paused leader.** Two emptied nodes of 0.2.0 also acknowledged a deposed leader that continued before it had stepped down, and 5 emails were missing.
Their fences need its report, so a leader now answers the probe of a voter with an empty log only after a quorum has confirmed it.
`leaderWithoutAQuorumDoesNotReportToAnEmptiedVoter` and `emptied_old_nodes_follow_paused_leader.py` failed without that, and pass.
The script's first three versions passed without a fix. It failed once the pause was shorter than SOFAJRaft's own timeout of about 5 s,
so on a slow machine it shows nothing. A paused leader that runs 0.2.0 itself makes no such check.

**The remaining replica runs 0.2.0, and the emptied nodes run this release.** The shard served without 5 acknowledged emails.
`RecoveryFence.listEmptiedQuorum` counts emptied voters only if a report names a committed entry, and 0.2.0 reports none.
`Elector.parseCommittedEntry` now takes index 1 as committed if such a peer has a log and did not start empty.
`nonEmptyLogOfAnEarlierReleaseImpliesACommittedEntry` failed without that. The scenarios `old-leader-only` and `old-replica-only` now pass, in one run each.
Three new clusters of three nodes, one or two of them on 0.2.0, became healthy. A log of 0.2.0 counts even if it holds no command.

**A limit of 0.2.0 itself: all three replicas run it.** In `old-leader` and `old-replica`, the shard serves without 5 acknowledged emails.
A fix needs a change to 0.2.0, because no replica of the group runs this release. The controls, in which all three run this release, pass.

Release 0.4.0 lists this as a limit in the upgrade guide: no change can reach a released binary. The two scenarios now check that earlier mail stays.

**Release 0.5.0** never runs beside the releases that have the remaining fault: their clusters [upgrade by a full stop](../design/upgrade-by-full-stop.md).
