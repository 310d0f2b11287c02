# Where the time goes at full size, in release 0.4.0

Commit ab758081. This is the table from which the speed work of 0.5.0 starts.

**Questions, written before the run.** One machine cannot show stragglers, 320 shards under one coordinator, or the loss of ten
nodes at once. Where does the standard undo's time go? What breaks beyond the peak, or when a zone or every node fails in a commit?
Do the operator's commands work on 2 million mailboxes?

**Method.** 40 storage nodes in four zones, and 16 front-ends with load generators, each a virtual machine with 8 cores on shared
hosts. The options were those of `docs/reference/performance.md`, with `--seed 5`: 200-byte bodies, and a first undo without a restart
or a dropped page cache. About 4 GB of each disk stayed free, so some history probably had no replay segment. Progress was sampled
every 0.2 s and the machines every 0.5 s. The series took 309 core-hours. **Each row is one run.**

| Undo | Case | Seconds | Client p50; p99 (p99 before), ms | Slowest write with retries, ms | Refused; disconnected |
| --- | --- | --- | --- | --- | --- |
| 1 | Peak traffic, 502 million verbs | 23.4 | 17; 129 (94) | 447 | 0; 0 |
| 2 | A zone of 10 nodes is killed 1 s into the commit | 50.0 | 20; 175 (97) | 1,514 | 0; 0 |
| 3 | Twice the peak | 63.8 | 20; 204 (157) | 1,478 | 0; 0 |
| 4 | All 40 are killed in the commit, and restart with an empty page cache | 143.0 | 19; 39,060 (87) | 59,862 | 241,253; 4,294 |
| 5 | Four times the peak: 120,000 commands/s and 32,000 deliveries/s | 113.0 | 36; 322 (237) | 3,111 | 176; 90 |

After each, the benchmark's checker found no wrong mailbox among 2 million. `undo verify` of the last passed in 30 s.

## Where undo 1's time went

It took **23.4 s, against a limit of about 2.5 s.** The limit is an estimate for one node's share: 12.6 million verbs at the journal's
roofline of 220 ns (2.8 core-s), and 43,400 changed mailboxes at 40 µs to build and 12 µs to apply on each of three replicas (3.3 core-s).
That needs 1.4 s of the 4.4 cores that live traffic and other tenants left idle, plus 0.8 s for the command's start and 0.3 s of
coordination. Its reads, about 0.9 GB per node, would overlap. Today's work, 53 core-s per node, would need 12.8 s if spread perfectly.

| | Replay | Commit | Before the undo |
| --- | --- | --- | --- |
| First; half; 90%; last node, s | 3.8; 6.5; 9.1; 10.3 | 4.1; 5.9; 8.0; 12.3 | |
| Long tail, s | 1.3 | 4.2 | |
| **Mean cores of 8, up to the 90%** | | | |
| Computing, in the node's process | 4.74 | 4.29 | 1.50 |
| – undo workers | 2.82 | 1.09 | 0 |
| – apply threads | 0.44 | 1.52 | 0.44 |
| – collector and compiler | 0.54 | 0.55 | |
| Outside the process: mostly the virtual network | 0.8 | 0.9 | 0.9 |
| Idle while waiting for the disk | 0.13 | 0.13 | 0.20 |
| Taken by other tenants | 0.57 | 0.62 | 1.03 |
| Idle | 1.70 | 1.98 | 4.20 |
| Sent; read; written, MB/s | 4.5; 23; 16 | 31; 2; 56 | 3.9; 2; 20 |
| Workers that wait in the run queue | 1.9 | 2.3 | |

- **Idle cores.** Finished nodes wait at the barrier. Unfinished ones idle 0.8 to 1.3 cores, although their workers wait for a CPU; the pacer's 85% would explain that.
- **Unit costs.** A verb costs 2.05 µs of workers, against 0.82 in the single-shard benchmark. A changed mailbox costs 200 µs to build and 66 µs on each replica.
- **Why the last were last.** In the replay, three of the last four led 9 to 11 shards instead of 8, because a node that was judged slow had given up all of its own; the fourth lost 2.1 cores to other tenants. In the commit, the last four had 8 shards, and lost 1.3 to 2.2 cores against a median of 0.3.
- **Nobody helps in the commit's tail.** Meanwhile the mean node spent 2.3 cores on compaction, flushes, segments and a rehearsal, and 0.06 on undo workers.

The tail grows with every disturbance:

| Undo | Replay: half; 90%; last, s | Commit: half; 90%; last, s | The last node |
| --- | --- | --- | --- |
| 2 | | 287 of 320 shards after 18 s, all after 37 s | Two nodes committed alone for at least the last 6 s. |
| 3 | 13.3; 23.4; 38.3 | 8.5; 13.3; 24.6 | In the replay it lost 5.1 cores, and still led 6 shards. During that tail the mean node had 3.1 idle cores, and 0.1 of undo workers. |
| 5 | 23.6; 31.0; 53.8 | 12.7; 26.4; 58.3 | A healthy node that had been handed 14, and then 16, shards. It ran 1.0 to 1.8 workers. |

## Bugs

| Id | Class | What happened |
| --- | --- | --- |
| full-1 | Other promise | **Leadership churn.** 32 storage nodes and 8 front-ends were judged slow at some time: 150 verdicts in 38 minutes, with up to 8 storage nodes at once. The 17-minute load had 1,150 leader changes, and undo 2 had 135. A slow node hands over all its shards without regard to the successors' load: `TransferPolicy.chooseEvacuationTarget` takes the first candidate, and once gave 7 of 8 to one node. Each change discards that shard's replay. This is H3 at full size, also at the ordinary peak. |
| full-2 | Stopped service | **A restart of all nodes stopped some mailboxes for a minute.** Half of the processes had started after 5 s, and all after 19 s. Half of the shards had a leader after 19 s, 90% after 33 s, and the last after 55 s. The 321 groups then had 424 elections and hand-overs. The commit needed another minute. The cause was not examined. |
| full-3 | Hang | `undo report --unchanged` printed nothing in 170 s, and was ended. `alias list` took 48 s to print no alias. The manual states neither. |
| full-4 | Other promise | At four times the peak, without a fault, 84 commands got `BYE` with an unknown outcome and 6 connections closed. P6 allows only a delay or a retryable refusal. |
| full-5 | Wrong answer | `cluster status` gave the same reason for a slow node for 15 minutes ("a sync of its disk takes 75 ms"). That node's 24 replicas stayed behind for the whole load, and some nodes, probably its peers, had up to 3.5 GB less free disk than the rest. 25 replicas on five other nodes restarted for a hanging sync. |
| full-6 | Suspected wrong answer | After those five undos, a purge removed 4,070,695 messages from Junk. One-mailbox undos covered 550 of them. The purge's cancellation, committed at 10% and then whole, reported the other 4,070,145 changes, but Junk then held 4,069,050: **1,095 fewer.** Their folders were not read. Early returns of guarded mail (first-home) may explain it. The same steps on 2,082 messages gave no difference; they had short commits, and so few forwarded writes. |

These worked: `incident list` (0.8 s), `mailbox deleted` (0.6 s), a trace by recipient (0.4 s) and by subject (17 s), `filter test` (16 s),
the purge (9 s), its cancellation (20 s), and 60 concurrent one-mailbox undos (at most about 1 s each). None ran under live traffic.
