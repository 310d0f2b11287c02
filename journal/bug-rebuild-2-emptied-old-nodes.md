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

By reading, two emptied nodes of 0.2.0 still acknowledge a deposed leader that wakes before it has stepped down. That was not run.
