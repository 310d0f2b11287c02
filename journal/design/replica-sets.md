# Replica sets

## Problem

0.1.0 chose each shard's nodes pseudo-randomly. Among 40 nodes in four zones, 65% of the pairs then share a shard, which
stops if both fail, and a node exchanges heartbeats with 25 peers.

## How many sets

A dead node's 24 replicas of 190 GB should be copied in 30 minutes, which is 2.5 GB/s. Any node can receive a copy, but
only the other members of the dead node's sets can send one. By calculation, with even sources:

| Sets per node | Sources | MB/s per source | Pairs among 40 nodes that share a shard, at most |
| --- | --- | --- | --- |
| 1 | 2 | 1,270 | 5% |
| 2 | 4 | 630 | 10% |
| **4** | 8 | 320 | 21% |
| 8 | 16 | 160 | 41% |

Sets can overlap in two nodes, which doubles a source's share. Four is the fewest at which such a source stays near half
of a 10 Gbit/s link. These counts are the planner's, with 8 shards per node and node 9 dead:

| Nodes, zones | Sets | Peers per node | Destinations | Sources | Most replicas from one source | Sets after the replacement |
| --- | --- | --- | --- | --- | --- | --- |
| 40, none | 56 | 7.5 | 24 | 11 | 3 | 61 |
| 40, 4 | 56 | 7.2 | 24 | 6 | 6 | 60 |
| 42, 3 | 56 | 7.2 | 13 | 8 | 3 | 57 |
| 240, none | 320 | 7.9 | 24 | 8 | 3 | 320 |

Moving each whole set to one node would keep the count of sets, but give four nodes a quarter more data. The rebuild
scatters the replicas instead, and the replacement collects them, because a balancing move prefers to join an existing set.

## Connections and idle work

A node asks every initial node before it creates the cluster, and kept those connections for ever. Idle ones now close.
Seven nodes answered five clock requests per second from every node; the interval now grows with the cluster.

Sixty idle storage processes ran on six 8-core virtual machines, each told that it has one core. The figures are per
process, 90 to 100 s after the start, from one run each:

| Build | Connections | CPU, percent of a core |
| --- | --- | --- |
| 0.1.0 | 217 | 12 |
| 1d0fd504 | 62 | 13 |

Fewer peers did not lower the idle CPU time at this size. At 50 s, the I/O thread took 6% of a core, the compiler 4%,
the library's threads 2.5% and the probes for slow nodes 0.5%. Suspending an idle group's heartbeats was not tried.
