# The full size, for release 0.4.0

**Question.** Three nodes on one machine cannot show stragglers. With 40 nodes of 8 cores, 500 million verbs and peak traffic, how long does
the standard undo take, and which phase and node decide that? What do a killed node and a slow node add? Release 0.2.0 took 18.7 to 21.3 s,
and the target is 7 s.

**Result: missed.** The first undo took 17.3 s; [all four are below](#all-undos-of-both-series). The build was 54c59a0b with the commit-phase
changes up to "Keep a small diff from the replay for its cutover". The data was loaded by 347b6960, at 590,000 verbs/s. No mailbox was wrong, no
command was refused, and `undo verify` passed in 16 s with a node down. The run took 200 core-hours.

## Where the first undo's time went

| Phase | Seconds | Idle cores of 8, mean of 40 nodes |
| --- | --- | --- |
| Before, under live traffic | | 5.3 |
| The command's start | 0.8 | |
| Replay, all nodes busy | 7 | 1.0 |
| Replay, the last nodes | 1.7 | 3 to 4 |
| Commit, all nodes busy | 4.5 | 1.5 |
| Commit, the last nodes | 3.3 | 2.5 to 4.3 |

Core-seconds per node in 25 s around that undo, live traffic included: workers 35 (28 to 40), applying 16, RPC 9, garbage collection 8, requests 6,
the log 5, compilation 4. Other tenants took 0.2 cores on average, and up to 3 on one node.

**Answer.** Stragglers cost about 3 s, and the work itself the rest. 7 s needs the workers at a third of their cost, and no tail. A killed node adds
2.2 s, and a node with 3 cores 2.5 s or more; each compares one run with another undo of the same direction.

## What to try next

- In the third undo, one node's workers spent 31% of their Java samples on history that had no segment. The disks had 2.3 to 5.9 GB free after the load, and
  segments keep 2 GiB free. Less mail per node, or a smaller reserve, would show the speed with whole segments.
- Choosing verdicts took 32%, including the rows of those gaps, and replaying the affected families 25%.
- In the commit's tail, followers cannot take over a slow leader's applying.
- Client p99 before the undo is higher than in 0.2.0 (deliveries 90 against 57 ms). The machines differ, so the cause is unknown.

## What went wrong

- The plan was to restore a snapshot before each undo. Its hard links would have filled the disks, so only the first undo is a first undo.
- The load was refused about 147,000 times per 31 million verbs as `overloaded`, and retried.

## The release candidate

**Question.** The run above predates staged commits, the release's fixes and [two speed changes](five-nodes-0.4.0.md), and lacked disk space for its segments.
Five nodes cannot show stragglers or 320 shards under one coordinator. Is the candidate right at full size, and how long does it take with whole segments?

**Result: right, but twice as slow as the run above, on busier hosts.** 40047203 loaded its own data, at 460,000 verbs/s. No mailbox was wrong and no command was
refused in three undos, and `undo verify` of the last passed in 29 s. The run took 240 core-hours. Undos 1 and 3 followed a restart, with the page cache dropped.

| Undo | Seconds | Client p99 (before), ms | Cores that other tenants took: mean; most | Nodes that lost over 2 | Workers, mean core-s |
| --- | --- | --- | --- | --- | --- |
| 1 | 33.0 | 172 (141) | 1.3; 4.2 | 8 | 49 |
| 2 | 27.1 | 176 (148) | 1.3; 5.2 | 8 | 47 |
| 3 | 38.5 | 211 (168) | 1.5; 4.5 | 13 | 55 |
| Undo 1 of the earlier run | 17.3 | 87 | 0.2; 3 | | 35 |

**The question about whole segments is still open,** and the two builds were not compared on equal hosts. What the samples show:

- Three to five nodes were marked slow and gave up their shards, so others led up to one and a half times their share. In undo 1 the replay's tail took
  about 7 s and the commit's 7 s. In undo 3 one node, which lost 2.6 cores and was not relieved, committed alone for the last 6 s.
- The disks again had too little room: 3.9 to 6.8 GB free after the load. The restart made nodes delete a tenth of their segments, which took 22% of one node's
  worker samples. `SegmentPlanner.evictedPosition` never falls, so a replica does not rebuild them when the space returns, until its next start.
- That leaves about 38 core-seconds of workers per node, against 21 if the [five-node runs](five-nodes-0.4.0.md) are doubled. Cores that share a
  hardware thread with a busy tenant would explain it. That was not measured.

**What to change next.** Balance leaders by measured speed, instead of moving all or none of a node's shards. Let a shard with a long queue move during the commit.

## All undos of both series

Before a *cold* undo the nodes restarted, and their page cache was dropped every 5 s. Each series loaded its cluster once, in 15 to 19 minutes. The rows are consecutive undos of the same window, of 502 to 512 million verbs,
each measured once and followed by a check of all 2 million mailboxes. Each even undo returns to the faulty script. Those that are not cold have a
warm-up of 30 to 45 s. Brackets give the p99 before the undo.

| Other tenants took, of 8 cores | Undo | Seconds | Delivery p99, ms | Read p99, ms | Write p99, ms | p99.9 of all, ms | Slowest write, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2 on average | 1: cold | 17.3 | 114 (90) | 78 (56) | 67 (49) | 173 | 544 |
| | 2 | 14.1 | 118 (112) | 81 (72) | 72 (61) | 176 | 353 |
| | 3: one node has 3 of its 8 cores | 19.8 | 119 (89) | 82 (56) | 72 (48) | 254 | 839 |
| | 4: a node is killed after 5 s | 16.3 | 161 (135) | 103 (85) | 96 (78) | 224 | 647 |
| 1.4 on average, and over 2 on 8 to 13 nodes | 1: cold | 33.0 | 227 (187) | 148 (119) | 132 (108) | 301 | 842 |
| | 2 | 27.1 | 229 (199) | 153 (128) | 145 (109) | 299 | 803 |
| | 3: cold | 38.5 | 285 (221) | 181 (143) | 164 (126) | 401 | 839 |
