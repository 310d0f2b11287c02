# Bounding a node's disk and memory

## Problem

In the soak test with 24 shards, disk use rose from 1.3 to 6.9 GiB within the hour, and the resident set and the heap kept
rising too. With 6 shards they levelled off. Every threshold was per shard, so both the bound and the time to reach it
grew with the shard count. The runs below are single ones on a 32-core machine at a load average of 50 to 170; sizes
are those of one storage node. [Reliability](../../docs/design/testing.md#soak-test) has the final hour.

## Causes and changes

| Cause | Change | Effect of that change |
| --- | --- | --- |
| A shard cut its log at its second checkpoint, after 2 × 128 MiB: 6 GiB and over an hour for 24 shards. | One limit per node, `storage.log_size` | The log stops at 1,057 MiB in minute 12. Its index in the heap stops with it. |
| RocksDB compacts after four flushes, and finds blob garbage only then. A quarter of fewer than four blob files is none. The next checkpoint's hard links keep what a compaction replaced. | `SpaceReclaimer` rewrites a small family just before a checkpoint. | In a loop that replaces 15 MiB of bodies between checkpoints, a checkpoint holds 15 MiB instead of 31 to 79, for 536 MB written instead of 285. |
| Blocks of replaced files stay in the block cache until it is full. | `uncache_aggressiveness` of 300 | In a loop that replaces and reads 19 MiB of headers, the cache stays at 19 MiB. It reached 388 MiB in 20 rounds before. |
| The write buffer manager flushes whichever database writes next. Half of the blob files were under 2 MB, and the smallest had 66 KB. | `FlushScheduler` flushes the largest, slightly earlier. | After 7 minutes, 48 blob files of 4.3 MiB on average instead of 65 of 3.4 MiB. That run also had the first checkpoints' flushes. |
| SOFAJRaft pools 256 send buffers per thread, and a buffer only grows. | The pool is off. | Byte arrays in the heap stay at 43 MB. They grew by 1.4 MB a minute before. |
| Each database could keep 2,048 files open. | 49,152 per node, shared out at each checkpoint | Not measured; the soak stays far below either limit. |

The send buffers were flat in the first run and grew in the second, after more threads had begun to send appends. Class
histograms showed only that byte arrays grew in size and not in number; a heap dump named their owner. The cost of
allocating a buffer per append was not measured.

A soak without `SpaceReclaimer` had 682 MiB of shard files after 18 minutes, against 585 MiB with it. It was stopped there
to free the cores, so it does not show where that variant levels off.

## The log's design

| Option | Verdict |
| --- | --- |
| A smaller threshold per shard | Still grows with the shard count, and gives a busy shard the shortest history. |
| Checkpoint the groups that pin the oldest segment, and let the library cut at the previous checkpoint | Takes two checkpoints per pass through the log, so flushes are half as large. |
| Checkpoint once per pass, and cut by age (chosen) | A flush covers about 85% of a shard's share of the log, and a follower can use the whole log. |

Only the last was built. With 24 replicas a flush covers 36 MiB of log at the default, where it covered 112 MiB. By
calculation that triples the number of level-0 compactions and blob files of a node whose write buffers are large
enough, so large nodes should set more; the example configuration has 4 GiB.

A log of 1 GiB lasts 23 s at the 45 MB/s of a node's peak deliveries, which is shorter than a restart. A follower that misses
the log downloads the whole shard, so a leader keeps four times the limit while one is behind. The entries that such a leader
keeps would also have been copied forward as soon as the log was half garbage; copying now waits for five times the limit.

A first test of this cut a follower off in the in-memory network, and the log never shrank. That network has no liveness
timeout, so the offer of a checkpoint stayed open and counted as a transfer. The real transport fails it after 3 s.

## A lower priority for flushes and compactions

Not adopted. Three storage nodes shared 8 cores, with 2 million verbs and the soak's live traffic. Between pairs of undos,
`renice` switched all of RocksDB's threads.

| Nice | Client p99 during each undo, ms | p99 before it, ms |
| --- | --- | --- |
| 0 | 237, 150, 151, 159, 216, 208 | 52, 30, 26, 41, 63, 120 |
| 19 | 152, 150, 141, 129, 166, 181 | 19, 18, 25, 19, 51, 33 |

The second row is lower, but so is its latency before the undo, and the machine's load average moved between 72 and 153.
These threads took 0 to 4% of the nodes' CPU time, so they are not the main cause of the latency. At nice 19 they would
also rank below replay, and the log's limit depends on checkpoints, which wait for them. An idle machine might
show a gain of the size that this noise hides.

## A wrong lead

`/proc/PID/io` reported 165 MB/s written per node for 1 MB/s of log, while the whole disk wrote 18 MB/s. The likely cause
is that the kernel counts a whole large folio each time that an append dirties it.
