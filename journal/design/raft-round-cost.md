# The cost of a replication round

## Problem

At full size a node serves only 750 IMAP commands/s and 200 deliveries/s, over 8 shards, so almost every entry holds one
command and pays for a whole round. That took a third of the node, which the undo then lacked. A write passed through
the I/O thread, the library's proposal thread, the replication thread and a log thread per group, and back.

The goal was half the CPU time, context switches and packets. Context switches reached it. CPU time fell by a quarter to
two fifths and packets by a seventh to a quarter.

## Method

A local cluster of 3 storage nodes and 24 shards, each JVM told that it has 8 cores, under `bench undo --verbs 100000
--mailboxes 2000 --imap-rate 2250 --delivery-rate 600 --warmup-seconds 50`. The figures are for the three storage nodes
together, per IMAP command or delivery, over 15 s of the warm-up: `schedstat` without the compiler threads, and
`segs_out` from `ss`. Latencies are the clients', over 2 s.

Other work loaded the 24 cores throughout. Starved processes batch by themselves, which lowers every count, so compare
only within a pair. The first pair ran one after the other and the rest side by side, once each.

| Pair | Load average | Variant | CPU, µs | Switches | Segments | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 64 | Before | 2,083 | 16.4 | 4.74 | 11.2 | 84 |
| | 83 | Changes 1 to 5 | 1,287 | 6.7 | 3.46 | 9.0 | 26 |
| 2 | 153 | Before | 1,160 | 8.5 | 1.85 | 33.3 | 98 |
| | | Changes 1 to 5 | 898 | 4.7 | 1.59 | 27.9 | 77 |
| 3 | 128 | Without change 4 | 1,160 | 5.9 | 3.11 | 19.5 | 56 |
| | | Changes 1 to 5 | 1,085 | 5.5 | 2.34 | 15.7 | 45 |
| 4 | 188 | Before | 1,092 | 9.3 | 1.95 | 62.5 | 157 |
| | | Without change 3 | 910 | 5.5 | 1.82 | 54.8 | 181 |

## Changes

Only change 4 was run against a twin without it. The other gains are read from the threads that a change affects, in
pair 1, as µs and switches per operation.

| | Change | Gain |
| --- | --- | --- |
| 1 | Proposals, appends and acknowledgements run on the thread that has them, unless they could block | Proposal and replication threads: 255 µs and 2.9 to 3 µs and 0.04. Part of that work moved to other threads. |
| 2 | `WalLogManager` replaces the library's log manager, and one thread writes and syncs for all groups | Log threads: 371 µs and 5.0 to 157 µs and 1.75, with change 4 |
| 3 | One I/O thread per 8 cores instead of four | I/O threads: 641 µs and 5.25 to 384 µs and 1.67, with changes 1 and 4. Pair 4, with four threads, saved nothing there. |
| 4 | The follower that the quorum does not need gets batches every 50 ms | Pair 3: 25% of the segments and 6% of the CPU time, after its timer's 27 µs |
| 5 | Followers apply every 200 ms instead of 50 | Apply threads: 499 µs and 1.35 to 396 µs and 1.06 |

The Raft layer alone (`RaftBenchmark`, old and new side by side, load average 150), in µs for all three replicas:

| Load | Before | After |
| --- | --- | --- |
| 3,000 entries/s, three passes | 1,375; 1,259; 1,306 | 932; 796; 759 |
| 9,000 entries/s | 504 | 299 |
| 45,000 entries/s | 81 | 52 |
| 30,000 read barriers/s | 78 | 66, but a median latency of 4.3 ms against 1.9 |

## What failed: one follower on a slow network

On five machines 3 ms or more apart, changes 1 to 5 cut the CPU use from 30% to 23% and raised the median latency from
7.3 to 8.7 ms to 12.9 ms, and the p99 from about 20 to 34 ms. Loopback had hidden it. The likely cause is that a round no
longer took the faster of two followers: change 4 did that for writes, and an adaptive hedge delay did it for reads,
where the fixed 3 ms had always expired.

| | Change |
| --- | --- |
| 6 | Above a minimum round trip of 1 ms, both followers get every entry and every read confirmation at once, and a confirmation does not wait for the previous one. Change 4 is then off, and so is its saving of packets. |
| 7 | A shard keeps up to eight entries in flight, those beyond the second a millisecond apart |

The kernel had no `netem`, so a temporary Netty handler delayed each read by 1.2 ms plus an exponential 1 ms. The table
has the mean of four medians, in ms, with 6 shards at the same rate per shard. Each column ran side by side.

| Variant | Load average 70 | 70 to 170 |
| --- | --- | --- |
| Before | 28.7 | 36.1 |
| Changes 1 to 5 | 30.8 | |
| 1 to 6 | 25.6 | 29.8 |
| 1 to 7 | | 28.7 |

The gain of change 7 is within the noise. It stays because a cutover in flight used to take one of the two entries.

## What remains

A profile of one node is flat: applying 34%, the I/O thread 22%, the log writer 11%. Without leases, a request needs one
response and one round trip to a follower, so three packets is the floor unless requests share them.

| Not done | Why |
| --- | --- |
| Skipping the library's heartbeats while entries flow | By count they are 3% of the segments, and they carry the commit index to idle followers. |
| Direct I/O for the log | The page cache is about a third of the writer's time, so 3% of the node's. |
| A consensus core of our own | The wake-ups left are the log writer's and the apply thread's, which it would need too. |

## Traps

- The library constructs its log manager itself. The only hook before `init` is the request for an entry codec.
- It calls `checkAndSetConfiguration` with null while it loads the first checkpoint. An exception there hangs the start.
- A follower's callback takes the library's lock, whose holder may be syncing a vote. The log writer waits 1 ms at most,
  and then passes the callback to another thread.
- Responses can therefore arrive out of order. If the first of a full window comes last, the library logs "Too many
  pending responses" and probes again. That was seen once, at 45,000 entries/s.
- The deferred follower is usually behind when the leader fails. The other no longer waits for its turn to campaign.

## Handing leadership back

A restarted node was given a shard once that one replica was current, while its others were still applying their logs.
It now reports a backlog for the whole node, and gets no leadership until none has been late by 300 ms for a second.

Three restarts each, at 1,500 IMAP commands/s and 400 deliveries/s. The time runs from the request to transfer until the
next leader serves; a transfer *fails* if that is not the restarted node.

| Run | Variant | Transfers | Failed | Median, ms | Worst, ms |
| --- | --- | --- | --- | --- | --- |
| One after the other, load average 100 to 220 | Before | 26 | 1 | 194 | 1,021 |
| | After, on the less loaded machine | 25 | 0 | 49 | 140 |
| Side by side, 70 to 200 | Before | 32 | 7 | 207 | 988 |
| | After | 27 | 2 | 276 | 699 |

The pause of 2.1 s in `fault-campaign.md` did not recur in either variant, so this is an improvement and not a proven
cure. A transfer seems to fail when the new node's first election outlasts the 400 ms after which the old leader campaigns.

## Fewer frames, and a native transport

The next goal was half a node's CPU time at 950 operations/s. **It was missed, and none of these variants was kept.**

Five storage nodes on 8-core virtual machines with tunnelled networking ran `bench undo --imap-rate 3750 --delivery-rate
1000`. In a profile of one, applying took 25%, the log writer 14%, request workers 11% and the I/O thread 36%. Socket
writes were 6.5% of the whole, and reads and the selector 3% each, so even a free transport would save an eighth.

[The patch](../patches/replication-variants.patch), against 2cf08334, switches all nodes to the next variant every 10 s. CPU time is
the mean of five nodes and three periods, in percent of a core and without the compiler.

| Variant | CPU | p50 of each period, ms | p99, ms |
| --- | --- | --- | --- |
| Unchanged | 127 | 7.8, 10.2, 11.4 | 21 to 30 |
| Heartbeats and read confirmations share the entries' connection and its writes | 125 | 8.0, 10.4, 11.0 | 23 to 28 |
| The same, with one write per peer every 4 ms | 119 | 12.5, 12.7, 13.5 | 30 to 34 |
| One follower at any round trip, that is, without change 6 | 118 | 8.4, 12.2, 12.3 | 22 to 31 |

At this rate, messages to one peer are milliseconds apart, so they share a frame only by waiting. The last two variants
sent 30% fewer TCP segments and saved 6% of the CPU time, which is 1% of the machine, for 1 to 3 ms more at the median.

Two of the nodes used Netty's epoll transport. Their I/O thread took 1.15 and 1.26 times the CPU time of their apply
threads, against 1.18 to 1.26 with NIO. Native TLS and fewer thread hand-offs were not tried; parking and waking threads
is 8% of the profile.
