# Packing commands into entries

## Problem

Raft's CPU cost is per replication round, not per command, so a shard should put many commands into an entry without
delaying an idle client.

## Choice

A command is proposed at once while fewer than two entries are in flight. Otherwise it waits for one of them, or for a
full entry. There is no timer. A slow network later raised the limit to eight entries, a millisecond apart
(`raft-round-cost.md`).

## Measurement

`bench serve` with 128 connections, 20 s of warm-up and 10 s measured, against three storage nodes and one front-end
pinned to 4 cores. One run each, side by side. Other work shared those cores (load average 35 to 108 on 32 cores), so
only large ratios mean anything.

| Shards | Entries in flight | Deliveries/s | IMAP commands/s |
| --- | --- | --- | --- |
| 24 | 2 | 1,237 | 3,959 |
| 24 | 1 | 1,371 | 3,743 |
| 3 | 2 | 2,194 | 6,027 |
| 3 | 1 | 2,129 | 6,031 |

One entry in flight was expected to save rounds, and made no measurable difference. Two stays, because a command then
rarely waits for another's round trip. The shard count matters far more: the same load spread over 24 shards leaves
little to batch, and gave 56 to 66% of the throughput of 3 shards.
