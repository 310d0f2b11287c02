# quorum-2, quorum-8, record-6 and H3: failure is judged by heartbeats and constants

**Found** by independent testers (models), and [H3](H3-undo-on-overloaded-machine.md) by the fault tests.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| quorum-8 | With a timeout of 10 s, a paused leader was replaced after 1.6 s. | The transport fails calls to a peer after 1 s of silence, which passed for a closed port. | `RpcException.PeerState` tells the two apart. |
| quorum-2 | A leader that lost its large packets committed nothing, and stayed. | Heartbeats have their own connection. | It steps down when a quorum of followers answers but receives no entry (`LeaderProgress`). |
| record-6 | A leader without free inodes kept its shard for a minute. | Only free bytes started a hand-over. | So does a write that waits for space, or any long stall of the apply thread. |
| H3 | Starved leaders were deposed again and again. | Timeouts never adapted. | `ElectionTimeouts` doubles a peer's timeout when it turns out to be alive. |
| H3 | An undo's work made each leader slow in turn. | The backoff ended with each leadership. | During an undo, a node that has handed a shard over keeps it for 60 s the next time, doubling. |

**Choices.**

- The write-up had a leader leave service when its oldest entry stays uncommitted. But hung, full or busy followers stall commits too, and a
  successor would fare no better. The test is therefore on the followers, and only those without a reason to refuse count.
- The timeout is per peer. One per node would let a single stuttering peer delay the failover from every other.
- Only a silence of up to 4 s doubles it, since no timeout would have covered a longer one. Ordinary freezes and reboots thus leave it alone.
- `LeaderDetector` takes its clock and scheduler. Its simulation at once found an overflow that kept the timeout from ever growing.
  The rest of `Elector` needs the library's node, and still reads the real clock.

**Two regressions of the first version**, found by a second tester (a model):

| Id | How it showed | Fix |
| --- | --- | --- |
| leader-2 | A node whose own link had flapped had long timeouts for all peers. It withheld its pre-vote for 3.3 s when another leader froze. | Once another voter has no leader, the configured timeout suffices. Only granting the pre-vote then was not enough: the node with the long timeout can have the only current log. |
| leader-3 | A node that froze for 3 s every 10 s got its shards back each time, until its timeout covered the freezes. | For a minute after its timeout has grown, no leadership returns to it. By then the timeout has halved again. |

**A killed leader** is replaced as fast as before. One client appended every 5 ms to a three-node cluster on four cores of a machine with a load of 50 to 110.
The releases ran alternately, twice each, with seven kills per run.

| Slowest write after the kill, ms | Least | Median | Most |
| --- | --- | --- | --- |
| 0.4.0 | 47 | 86 | 426 |
| Now | 61 | 92 | 235 |

**Cost.** For a minute after a node has stalled for under 4 s, a real freeze of it is noticed in twice the time, and after repeated stalls in up to 4 s.

**Tests.** `LeaderDetectorTest`, `LeaderProgressTest` and `TransferPolicyTest`; `history/frozen_leader_ignores_election_timeout.py`,
`history/node_that_drops_large_packets_keeps_leading.py` and `history/record_leader_without_inodes_stops_shard.py`.
