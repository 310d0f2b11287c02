# Slow nodes

## Problem

A node with 60 ms of delay and 1% loss kept its leaderships, set the cluster's p99 to 320 ms for as long as that lasted,
and `cluster status` said nothing. Raft already works around a slow follower, so the cure is to stop the node from leading.

## Choices

Only the last column was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is measured | Request latency: it blames a node for a busy or large mailbox, and a node without leaderships has none, so it would recover at once | Probes, which go on without leaderships: a 20 ms timer, ten pings per second, and the log's syncs |
| Against what | Fixed limits: overload or an undo would mark every node | The other nodes' median, plus a margin |
| Who judges | Each leader for itself: nothing could bound the number of slow nodes, or keep the last front-end ready | The coordinator's leader |
| Where the verdict is kept | The topology: a logged change needs a feature level, and would outlive a coordinator outage | Heartbeat responses. Nodes echo it to a new leader, and it expires after 5 s. |

Undo workers have a low priority and so do not delay the timer, but their garbage collections do. Up to 20% of those are
left out.

## Results

Five storage nodes and one front-end with the generator, each on its own 8-core virtual machine on shared hosts, under
`bench undo --imap-rate 3750 --delivery-rate 1000 --warmup-seconds 190`. One run each, on different machines. The p99 is
in ms, from 5 s after the fault's start.

| Fault | 0.1.0 | 512a5843 | Marked after |
| --- | --- | --- | --- |
| None, two periods | 16 and 17 | 20 and 32 | |
| SIGSTOP for 100 ms of every 300 | 109 | 25 | 2.0 s |
| 60 ms of delay, 1% loss | 344 | 26 | 2.2 s |
| The same during an undo of 4 s | 365 | 64 | |

All eight leaderships left within 0.35 s of the first verdict, and returned 1.5 s apart. In a later run, a node that lost
10 ms of every 30 on each core to a real-time task was marked after 3.2 s, and a stuttering front-end failed `/readyz`
after 3.5 s. That run's p99 was 45 to 62 ms without a fault and 63 ms with it. No node was marked by any of three undos.
Its high p99 is unexplained: on the same machines and without faults, 0.1.0 then had 35 ms and 1d0fd504 57 ms.

## What went wrong, and limits

- The margin for stalls was 10% in these runs. A node reached 14% during a saturating load without an injected fault, so it
  is now 15%.
- A disk capped at 1,000 operations/s and 50 MiB/s was not marked, and did not raise the p99 (48 ms over 7 s). The fault suite's
  hung disk was marked. A disk that syncs quickly and reads slowly is not detected.
- A slow node can still win an election. It handed such shards on within 50 ms.
