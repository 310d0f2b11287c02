# full-1, full-5: leaders moved all the time, and the status gave an old reason

Found by an independent tester (a model), on 40 storage nodes on shared hosts.

**How it showed.** 150 verdicts on slow nodes in 38 minutes, 1,150 leader changes in a load of 17 minutes, and a healthy node with 16 shards.
`cluster status` gave one reason for 15 minutes. A fault campaign on an overloaded machine showed the same with three nodes: each was judged
slow in turn, one led all nine shards, and a replay exceeded its 2 minutes.

**Cause.** Four outliers made a verdict however common outliers were, and each of the node's leaders then took its first follower. The reason stayed
during the probation, which lasts up to 320 s after the last outlier.

**Fix.** The coordinator [assigns the leaders](../design/leader-balancing.md). The status shows the latest outlier, and its age once that is 10 s.

**Cost.** A real fault is found later in a cluster in which other nodes have been slow. A node that lacks CPU time gives up its second half of shards about 2 s later.

**Tests.** `LeaderBalancerTest` and `SlowNodeDetectorTest`.

## A further attempt (open)

`history/saturating_load_moves_leaders.py` saturates three nodes, and takes most of one node's processor in turn. Each row is one run, on a machine with a load average of over 200.

| Version | Changes of leader among 9 shards in 120 s |
| --- | --- |
| Unchanged | 44 |
| `SlowNodeDetector` requires its largest evidence as soon as one other node has been slow (`FIRST_REQUIRED_EVIDENCE = 1024`, `MAX_EVIDENCE_DOUBLINGS = 0`) | 23 |

The script allows 9, so the attempt failed. A node that waits for its CPU most of the time reaches any such limit, and is as slow as a real fault: only its future tells whether a move pays.
By calculation, the change would also leave a second real fault of twice the limit undetected for 2 minutes. It was not merged.
