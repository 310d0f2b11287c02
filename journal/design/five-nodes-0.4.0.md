# Five nodes, for release 0.4.0

**Question.** The [full-size run](full-size-0.4.0.md) had too little disk for its replay segments, and on [one machine](one-machine-0.4.0.md) three nodes
share their cores, which hides each from the others' pacers. With whole segments and one machine per node, where does a first undo's time go,
and what do the rehearsal and the pacer's settings gain? The answer decides the settings of the release's full-size run.

## Five machines

Five storage and two load machines of 8 cores; 31.3 million verbs, half the full load per node, so that the segments and a saved copy fit.
Peak traffic per node, page cache dropped, 55 s of warm-up. Each run is a first undo of 6815ce96 on restored data. No mailbox was wrong. The
series took 25 core-hours. **Other tenants took up to 5 of a node's cores,** and the p99 before the undos ranged from 72 to 350 ms.

| Variant | Undo, s | Client p99, ms | Workers, median core-s per node |
| --- | --- | --- | --- |
| Unchanged | 7.0; 6.9 | 181; 116 | 10.4; 10.0 |
| No rehearsal | 8.4; 10.7 | 153; 175 | 13.3; 14.5 |
| 8 pending commands per shard instead of 2 | 6.7 | 106 | 11.6 |
| 4 pending commands, a target of 110% of the cores, and next to no back-off | 6.3; 6.9 | 176; 183 | 10.5; 10.3 |

The first run was 0.9 s of the command's start, 2.5 s of replay and 3.6 s of commit. A node spent 10 core-seconds on workers, 4.5 on applying beyond
live traffic, 3 on compiling and 1.3 on collecting garbage. Live traffic, the tunnel and other tenants left about 4.3 cores, so that work needs 4.4 s.

**A wrong guess:** 115 commands per shard, two at a time, with round trips of 50 ms would explain the whole commit. Four times as many in flight
changed nothing beyond the noise: the slowest node lacks CPU time.

## One machine: the client p99

`bench/undo-scenario standard --scale 0.3 --warmup-seconds 45`, two clusters at once on an otherwise idle 32-core machine, six runs each, in rotating order.

| Variant | Undo, s: median (range) | Client p99, ms | Storage CPU, s |
| --- | --- | --- | --- |
| Unchanged | 3.26 (2.78 to 4.90) | 102 (77 to 148) | 19.9 |
| Applying is charged to the pacer, as in 0.3.0 | 3.55 (2.73 to 4.21) | 112 (95 to 201) | 21.8 |
| The pacer's floor is halved | 3.39 (2.75 to 4.21) | 110 (85 to 164) | 20.8 |
| No rehearsal | 4.63 (3.87 to 6.16) | 196 (140 to 272) | 29.8 |

**The pacer is not the cause** of the worse p99, as I had suspected. Its floor of two workers cannot even apply: 40% of 8 cores is more. **The rehearsal is
a gain** of 1.4 times. Without it, the three nodes also paused 11 to 16 times for garbage collection during the undo, against 0 to 7, because its allocation
has already grown the young generation. So a part of that gain depends on the heap's state at the undo's start.

## Two changes from the profile

| Change | Evidence | Its own gain |
| --- | --- | --- |
| The warm-up applies users' verbs after each cutover | The first guards, retired UIDs and notices made the JVM discard the compiled *live* write path during the commit | Methods that the apply threads deoptimized during a first undo, on three local nodes: 85, 81, 81 before, and 33, 32, 35 after. Its time was not measured apart. |
| Indexing is deferred per mailbox | A live command after a cutover in the same batch sorted all that cutover's rows: 39 of the apply threads' 227 samples during the commit | At most that 17% of applying. The local run had too few such batches to show it. |
