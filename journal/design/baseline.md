# Baseline

Commit `ff0d054` is the first version that runs the whole main job. Later versions are measured
against it. It has no staged cutovers and no retention, and it commits with three fixed-size commands in flight per shard.

| Run | Verbs | Undo | Per storage core | p99 | p99.9 | Slowest write | Wrong mailboxes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bench undo --verbs 1000000`, one 32-core machine that other work overloaded | 1,009,500 | 4.7 s | 6,700/s | 297 ms | 444 ms | 471 ms | 0 of 4,000 |
| 5 storage machines of 8 cores, each with its share of the main job and of peak traffic | 62,718,229 | 39.9 s | 39,300/s | 234 ms | 385 ms | 574 ms | 0 of 250,000 |

The second row is one run, and its latencies are those of the first of two load machines. Loading its history took 629 s.
`demo` took 45 s on the first machine, including the build.

So throughput met its target at once, and client latency did not. The time series showed where: p99 stayed near 40 ms
during the 21 s of replay and was 200 to 450 ms during the 18 s of commit. See [undo-throttle.md](undo-throttle.md).
