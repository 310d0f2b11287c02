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
