# snapshot-1: a process that resumes from a memory snapshot

**Found** by a design review (a model), which refuted [the claim](snapshot-1-L3-L4-further-evidence-of-a-restore.md) that such a process cannot notice.

**How it would show.** A virtual machine is reverted with its memory while the only other current replica is down. It and the lagging replica
elect a leader, which lacks acknowledged mail. Only a *starting* replica compared itself with what its peers had seen.

**Fix.** Probes, their answers and the answers to heartbeats carry the index and the time that the sender has seen of the receiver. A running replica
restarts behind its fence, without continuity, if it lacks that entry or has never recorded that time (`RecordedTimes`). So a candidate checks
before it counts a pre-vote, a voter before it grants one, and a leader before it confirms a read.

**Not done.** The review also proposed the fence at every step between the two clocks. The step is used only to know which times were skipped. By itself it
would add one case: a peer that was silent since before the snapshot, and so within 10 s of its demotion. It would restart every replica at each
clock correction, and stop a shard if that happened beside a failed node.

**A wrong first version.** A clock that jumped an hour ahead and back then recorded times in the interval that it had skipped. The node took each for a revert,
and restarted its replicas without end. `fault-tests/run control` found it. A skipped interval now ends when the clock returns to before its end.

**What remains.** That case; a peer that has restarted since and saw no later write; and the writes of a resumed leader before its first heartbeat returns.

**Cost.** About 20 bytes per group in each answer to a heartbeat.

**Tests.** `RecordedTimesTest` and `RestoredDiskTest.runningReplicaWaitsForEveryVoterIfAPeerHasSeenItsFuture`, which injects the evidence. No real
virtual machine was reverted.

## The rest: a resumed leader

**Narrowed.** The lagging follower has usually been polled all along, but forgot what the front-ends had seen at the resumed leader's first heartbeat. It now keeps
an entry of that leader's term. It refuses entries whose commit index is below it, and reports it in its answer to each heartbeat. The leader compares that with its
commit index, so queued proposals no longer hide the revert.

A first version let the leader compare a front-end's own report with its commit index too. That accuses a leader that was only paused: its successor
commits and reports entries of the earlier term. A follower that is still in the leader's term has elected no successor, so its report is safe.

**No fix exists for what remains.** L leads, and F is cut off from everyone from time t.

| Execution | Required |
| --- | --- |
| L's machine is paused at t. G dies. L resumes, and F's link heals. | Serve: a majority runs and has forgotten nothing. |
| L is copied with its memory at t. L and G acknowledge an email. G and the front-end die, L is reverted, and F's link heals. | Wait |

L and F hold the same bytes, read the same clocks and receive the same messages in both. Waiting in both would stop a shard at each live migration beside a failed node. A
generation id of the hypervisor could separate them, but [none is readable](L3-L4-replication-1-backup-shows-a-restore.md) before the resumed threads run. The README lists the case as a limit.

**Test.** `RestoredDiskTest.returningFollowerStopsALeaderThatLacksAWitnessedCommit`, which injects the evidence.

## A clock that is set back across a restart

**Found** as a lead by an independent tester (a model). The peers still held the previous process's last time, which the new one had never recorded. Its replicas
took that for a revert, and restarted behind the fence. Times up to the highest that a peer reported during the start now prove nothing.
**Test:** `RestoredDiskTest.timeOfAnEarlierProcessProvesNoRevert`.
