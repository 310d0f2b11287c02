# Balancing leaders

## Problem

At full size, release 0.4.0 gave 150 verdicts on slow nodes in 38 minutes, and changed leaders 1,150 times in a load of 17 minutes
([table](where-the-time-goes-0.4.0.md)). Each leader chose its successor alone, so a healthy node ended with 16 shards. In the commit,
the last four nodes led 8 shards like all others, but had lost cores to other tenants.

## Choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who chooses | Each leader, from loads in the heartbeats: eight leaders see the same idle follower at once | The coordinator's leader, in its answers to heartbeats. Nothing is logged, so it needs no feature level. |
| How | A greedy pass from the preferred leaders: any change of its input reshuffles unrelated shards | A minimum-cost flow. A move has a cost, so the present assignment is stable, and the costs state the hysteresis in one place. |
| Who is a candidate | The followers that are current: a restarted node would get other shards while its own catch up | Every replica on a node that is up. The leader waits until the successor is current, and the coordinator replaces one that takes 2.5 s. |
| A node's speed before an undo | The process's CPU time: on a saturated machine it follows the leader count, so a move would justify the next | Idle cores, less the hypervisor's share. Shedding shards raises them, and nodes on one machine get equal values. |
| Continuous weights | They would follow every tenant | Three shares: all, about half, none |
| A node's speed in a commit | Any probe | The measured mailboxes per second, which cover every cause |
| Fewer verdicts | Higher limits: a node that loses five of eight cores is as slow as the faults that must be found | The evidence that a verdict needs doubles with each other node that was recently slow. The first fault in a quiet cluster still takes 2 s. |

The replay needs no moves, because idle followers take its work.

## Results

`LeaderSimulation` runs the production policy on 40 nodes in four zones with 320 shards. Its machines are a model, so these are no measurements.
In its noise, each node loses 3 to 5 cores a tenth of the time, for 2 s to 2 minutes.

| Policy, 17 minutes of noise | Verdicts | Hand-overs |
| --- | --- | --- |
| No extra evidence, as in 0.4.0 | 95 | 2,897 |
| Evidence of up to 256 that falls by 1 per good report; spare cores act at once | 32 and 44 | 801 and 943 |
| Evidence of up to 1,024 that decays by 10%; spare cores wait after brief shortages | 15 | 208 |

| Case | Without moves | With them | Hand-overs |
| --- | --- | --- | --- |
| A commit of 5 s, four nodes at 70% | 7.2 s | 6.0 s | 8 |
| At 50% | 10 s | 6.0 s | 16 |
| At 20% | 25 s | 6.75 s | 38 |
| A zone is lost: leaders per survivor | 8 to 12 | 10 or 11 | 13 |
| The same during an undo, where only new leaders move | Seven nodes with 12 | One | 10 |

With three real processes on a shared machine, a node that was stopped for 100 ms of every 250 was judged slow after 2.5 s, and had given up its
last shard after 7 s.

Five storage nodes on separate 8-core machines (a854684a) had 8 verdicts in a saturating load of 15 minutes, four of them on one node, and about 120 leader changes.
Two commits moved 2 and 5 shards. A hand-over began 0.4 to 0.5 s after its decision. What the moves gained was not measured by itself.

## Wrong guesses, and limits

- Background work first counted as busy, and on those machines a healthy node that was rebuilding replay segments lost half of its shards.
- Spare cores were first averaged over 30 s. By calculation, a node that loses half of its cores would then shed nothing for 40 s.
- A commit first moved shards from any node at 1.25 times the median's remaining time. Equal nodes with varying rates then made 19 moves; adding a hand-over's time to that limit left one.
- Where eight nodes have been slow within 15 minutes, a real fault of twice the limit keeps its leaders for 2 minutes.
- A hand-over during an undo ignores other shards' backlogs on the successor, except in a replica's first minute. Without that exception, hand-overs timed out after a power loss of all nodes.
- One slow follower does not throttle a shard, because the leader and the faster follower commit, and `ApplyPacer` delays only the follower's own state.
  With the third replica dead, the remaining follower's syncs set the round trip, and it refuses entries once 33 MiB are unapplied. This was read, not measured.
- A commit of less than about 2 s ends before any move. Mailboxes count equally, so a node with large ones looks late.
- A new leader of the coordinator needs 10 s to measure spare cores again, so shards can return to a weak node and leave it again.
- While the coordinator's leader runs release 0.4.0, an upgraded node that is slow keeps its shards.
