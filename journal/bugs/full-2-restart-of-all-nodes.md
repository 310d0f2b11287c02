# full-2: after a crash of all nodes, some shards were stopped for a minute

Found by an independent tester (a model), on 40 nodes. The last shard served 36 s after the last process had started.

**Cause.** The databases have no write-ahead log of their own, so each replica applies again all that it had not flushed, which can be most of
`storage.log_size`. Three nodes with 24 replicas each reproduced it. Thread dumps showed:

- The replicas opened one after another, in competition with those that were already applying.
- None applied anything before its election, which needs all three voters. A node that had started early stood idle.
- Then 22 replicas of a node applied at once, for 46 core-seconds, although clients wait only for its 8 leaders.
- The recovery fence lets only the longest log win, which may be on the node that started last.

**Fix.** Eight replicas open at a time. Each applies its log at once, up to the last entry that it had applied before the crash. Followers pause while a
leader on their node still applies, and such a leader hands over to a peer that has finished.

| Three nodes on four cores of a shared machine, a cold page cache, 1 million verbs | Processes started, s | Half of the groups serve, s | All, s | Terms of 25 groups |
| --- | --- | --- | --- | --- |
| Before, two runs | 7 | 55 and 50 | 76 and 73 | 29 and 34 |
| After, one run, without the hand-over | 8 | 40 | 52 | 25 |

The compiler took 15 core-seconds per node, so these few cores understate the gain. The full size has not been measured.

**Wrong guesses.** Ranking candidates by their backlog would change nothing, because of the fence. The library refuses a transfer until the leader has applied its
own first entry, so the earlier hand-overs of a leader that does not serve yet can never have worked. Such a leader now tells its successor to campaign.

**Cost.** Followers catch up later, and so do their returns to the preferred leader. A smaller `storage.log_size` still shortens the restart in proportion.

**Test.** `StartupBacklogTest`.

## A second look (open)

Three nodes with 24 shards and `storage.log_size: 128MiB` were killed after 400,000 verbs, on a machine with a load average of 200. One run.

| | Seconds | Core-seconds per node |
| --- | --- | --- |
| The first answer to `cluster status` | 18 | 12 to 14 |
| Half of the shards have a leader | 30 | 23 to 27 |
| All have one | 49 | 38 to 41 |

Each node used about 0.8 cores throughout, so this run waited for the CPU and shows no other cause. On 8 free cores those 27 core-seconds would take under 4 s, but the full size has eight times the log.
Whether it meets 10 s needs the full size. Flushing each replica after a fixed number of commands would bound the backlog, as a smaller log does. It was not built: its cost is more compaction in
the load and the undo, which this machine cannot measure either.

**Replicas that restart, and checkpoints that fail, at full size.** No log of those runs was kept, and this load caused neither. In the earlier run, the restarts were those of leaders whose log sync hung for 1.5 s,
which is intended and keeps the state. By reading, such a restart cancels a running checkpoint, which logs "Failed to write a checkpoint" and is repeated. That this explains them is a guess.

## Earlier flushes (open)

`history/crash_of_all_nodes_delays_service.py` gives each node 24 replicas, an eighth of the full size's log and one processor. The attempt made `FlushScheduler` flush the largest
database whenever its memtables exceed 2 MiB. Each row is one run, on a machine with a load average of over 200.

| Version | Core-seconds per node for the load | Until the admin port answers; until all mailboxes are readable | Seconds between those two |
| --- | --- | --- | --- |
| Unchanged | 230 | 14; 36 | 26 |
| With the flushes | 217 | 21; 30 | 16 |

It saves a sixth of the restart's CPU time, and still misses 10 s. It was not merged: a commit would write many small tables, whose cost only the full size can show.
