# The coordinator at 400 nodes, and the next limit

**Question.** Can one coordinator thread drive 400 storage nodes and 3,200 shards, and what breaks first beyond that?

**Method.** `mvn -pl coordinator -am test -Dtest=CoordinatorBenchmark -Dcoordinator.nodes=N`. It runs the real
coordinator with a one-replica Raft log on disk, the real shard client and real TCP. The storage nodes are simulated in
the same JVM: each has its own listener and sends heartbeats, but holds no data and moves a replica instantly. All
heartbeats share one connection. The machine was a 32-core AMD EPYC VM with other work on it (load average 76 to 119 in
the runs below), so the times are noisy and on the high side. Each time is the median of five commands in one run, with
the slowest in brackets; the slowest was nearly always the first, before JIT compilation.

| Nodes | Topology | Thread busy, idle | Thread busy, undo | `filter set`, ms | Rewind + abort, ms | Empty `undo run`, ms | Topology sent for one drain |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | 52 KB | 6.0% | 12.0% | 77 (400) | 199 (558) | 230 (332) | 57 MB |
| 400 | 52 KB | 5.1% | 10.4% | 208 (1,004) | 530 (1,497) | 550 (652) | 43 MB |
| 400 | 52 KB | 3.9% | 13.0% | 153 (577) | 266 (598) | 373 (529) | 52 MB |
| 800 | 109 KB | 5.9% | 20.9% | 182 (1,015) | 595 (1,656) | 762 (1,240) | 212 MB |
| 1,600 | 222 KB | 13.0% | 33.5% | 157 (831) | 639 (1,200) | 1,662 (1,942) | 925 MB |

## What failed

The first version put the topology into each heartbeat response as a message, so the coordinator's thread encoded it
once per node and epoch. That thread was 31 to 35% busy during a drain at 400 nodes and 63% at 800. At 1,600 the drain
never ended, in two runs: the thread stayed at 100% and the process grew to 11 GB. The likely mechanism is that responses
missed the 2 s timeout, so nodes asked again for the same epoch. My first guess, an endless loop in the placement planner,
was wrong.

Encoding once per epoch and sending the cached bytes brought the drain to 8 to 17% at 400 nodes, 13% at 800 and 31% at
1,600, where it ends in 5.5 s. The simulated nodes began to share their decoding in the same change, which relieves the
benchmark's I/O threads but not the coordinator's.

The long poll of an undo directive first grew with the shard count without a bound. Above 1.5 s the shard client suspects
the leader and probes the other replicas. Two 5 s steps took 11.2 to 11.3 s at 400 nodes and 20.8 s at 800; with the poll
capped at 1.2 s they take 10.3 to 10.6 s and 11.0 s.

## The next limit

Every change of placement sends the whole topology to every node, which is quadratic: 21 MB per epoch at 400 nodes and
355 MB at 1,600. A rebalance makes up to two epochs per second, so by extrapolation it fills a 10 Gbit/s link at about
2,100 nodes. The remedy is to send only the changed placements; it is not built, because 400 nodes need about 3% of such
a link.
