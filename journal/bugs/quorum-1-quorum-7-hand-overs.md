# quorum-1 and quorum-7: leadership goes to a node that cannot serve

**Found** by an independent tester (a model).

| Id | How it showed | Cause |
| --- | --- | --- |
| quorum-1 | `cluster drain-node` stopped a busy shard for 5 to 57 s. | The leader removed itself, and the library then chose any voter, also one that had not applied its log. |
| quorum-7 | A node that could open no connection interrupted its shards every 5 s. | It answered heartbeats, so each leader handed over to it. It could not ask for votes, and its term deposed the leader. |

**Fix.** `LeaderHandOver` is the only path, and a leader never removes itself. The successor must have applied what was committed a second
ago, and must reach a quorum by its own calls (`QuorumProbe`) before service pauses. Failures back off for each successor.

**Where the write-up was not followed.** It proposed to promote a learner only with fewer than 1,000 unapplied entries.

- A count is the wrong unit: followers apply every 200 ms, which is thousands of entries under load, while 1,000 large entries take seconds.
- A voter with a backlog still stores entries, and a demoted replica should regain its vote early. So the *removal* of the old replica waits instead.

**A wrong first version** (leader-1, found by a second tester). The removal waited for *all* remaining replicas. One follower with a full disk then blocked every move
of its shards, including those that would have restored a quorum with space.

**Cost.** A hand-over starts two round trips later, during which the leader serves. A move ends only when a quorum of its replicas keeps up, and
a move off a leader only when a successor has disk space. A successor of release 0.4.0 ignores the offer, and so is not checked.

**Tests.** `LeaderProgressTest`; `history/drained_leader_hands_over_to_backlog.py` and `history/outbound_partition_repeats_elections.py`.
