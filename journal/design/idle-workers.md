# Giving an undo the cores that clients leave

**Problem.** [At full size](where-the-time-goes-0.4.0.md), unfinished nodes idled 0.8 to 1.3 cores while their workers waited for one, an overloaded node ran 1.0
to 1.8 workers, and nodes with steal time were the tail. All figures below are from **a shared machine** with a load average above 100 and 10 to 27% steal time.

## What the pacer did

**Wrong guess: the target of 85%.** That is 6.8 cores for the process, which used 4.3 to 4.7, so it never applied. The latency back-off did. It lowers the
allowance by 15% in each 100 ms in which requests take twice their usual time, down to 40% of the cores, and it counts the workers' *wall* time. In the commit, workers
ran on 1.09 cores and waited on 2.3, which is that floor of 3.2. So the less CPU time a node had, the slower its clients were, and the fewer cores its undo got. Fewer workers
also cure few of that latency's causes: steal time, a slow follower, a collector's pause and a cutover on the apply thread.

A paced worker also sleeps after each millisecond. Its virtual CPU then halts, and on a busy host the next thread to wake waits for the host's scheduler.

## Scheduling policies

A C program on 4 cores: requests arrive at random and pass through 8 threads of 0.1 ms each, beside 4 spinning workers. The variants took turns of 0.4 s, 8 to 12 times.
Work is in uncalibrated units.

| Workers | 1,000 requests/s: p50; p99, ms | Work | 2,000 requests/s: p50; p99, ms | Work |
| --- | --- | --- | --- | --- |
| None | 7.9; 31 | | 13.3; 44 | |
| Nice 7, paced to 40% as at the floor | 10.5; 48 | 0.66 | 15.0; 45 | 0.62 |
| Nice 7 | 5.4; 49 | 2.74 | 17.7; 96 | 2.21 |
| Nice 19 | 3.1; 48 | 3.18 | 15.8; 74 | 2.06 |
| Nice 7, `SCHED_BATCH`, slices of 30 ms | 3.6; 36 | 3.42 | 15.9; 98 | 2.34 |
| The same at nice 19 | 3.7; 94 | 3.09 | 7.2; 61 | 2.43 |
| **`SCHED_IDLE`** | **1.9; 27** | 2.74 | **1.9; 17** | 2.22 |

`SCHED_IDLE` did four times the paced work, and requests were faster than without any worker, probably because no virtual CPU halted. It differs from a low weight in that
Linux places a waking thread on such a core as on an idle one, and preempts at once instead of at the next tick of 4 ms.

One storage node on 3 cores, 2.5 million verbs, 380 operations/s; successive warm undos in rotating order. The front-end, the generator and the command shared a fourth core, which decided the latency.

| Workers | Undo, s | p99 (before), ms |
| --- | --- | --- |
| Paced as in 0.4.0 | 13.4; 12.6 | 73 (46); 69 (58) |
| `SCHED_IDLE`, unpaced | 10.3; 10.2; 10.3 | 73 (84); 87 (55); 66 (52) |
| Nice 7, unpaced | 8.1; 8.8 | 59 (65); 68 (42) |
| Nice 7 with long slices, unpaced | 10.5 | 91 (48) |

Nice 7 was faster here, probably because other programs used the same cores and Linux moves their threads to one that looks idle. It was not chosen, because it doubled the model's p99 at the higher rate.

## Design

`SCHED_IDLE` has a weight of 3 against 1,024. A starved worker may hold a lock, or keep every thread waiting at a safepoint. So `IdlePolicyController` grants it per worker, every 50 ms:

- **Only to a worker that has run** in the last interval. A starved one is back at nice 7 within 100 ms, and a resting one starts a small undo or an inspection as before.
- **Only while the workers' time and the idle time are 15% of the cores,** so that an undo ends on a saturated node. The first version demanded a tenth of a core per worker, which many lack in a commit.
- **Only while other processes, interrupts and disk waits take less than a third of the cores.** A safepoint then leaves a core for the worker. Steal time does not count.
  Several nodes on one machine, and an undo that the disk limits, keep the pacer of 0.4.0 with its back-off.
- **Only if the process may leave the policy again,** which Linux ties to `RLIMIT_NICE`. Two pools, one of each policy, would need no permission, but could not rescue a task that has started.

The target is then 95%, because a cgroup's quota stops all threads alike.

**What remains.** The controller is a Java thread, so it stops at a safepoint too. Six busy loops were started again and again on the node's three cores, while its workers had the policy.
In the node's own scheduling group, one of 26 starts met a safepoint, which then lasted until the loops stopped after 0.4 s. In other groups, with a forced safepoint every 60 ms, the longest wait
in 7 starts was 57 ms. So the systemd unit asks for a group of its own.

## The cores were still idle

On five separate machines, that version left 0.9 to 1.4 cores of an unfinished node idle, while 2.5 workers waited for one. The waiting is no fault: with a worker on each core, one waits whenever a
request runs. But only 6.4 of the 8 workers were runnable, for two reasons.

- **The pacer slept within its allowance.** A charge kept at most its own duration as credit. So a quantum of 1 ms discarded the credit that preempted workers needed for their quanta of 10 ms,
  and workers got about 80% of the allowance. It now keeps 25 ms. On a shared machine the allowance is capped at the core count.
- **Nothing replaced a worker that waited** for the disk, a lock or its next task. There are now three workers for two cores.

Together they cut the idle time of the 3-core node above from 5.6 to 9.6 core-seconds per undo to 2.1 to 3.4, in three and four undos. About 2 of those seconds are the command's start. They were not measured apart.

## Background work

The deferral ended a second after a node's own work, and after 30 s in any case. Nodes that had finished thus compacted and checkpointed while they replicated for the
unfinished, and rehearsed, because the undo had changed the filter. An undo at twice the peak lost its deferral halfway. It now continues for as long as the work lasted, up to 15 s,
and ends after 60 s. The limits on level-0 files, the log's size and free space are unchanged. Asking the coordinator whether any shard is unfinished would be exact, but needs a message to every node.
Its gain was not measured: it needs many nodes on separate machines. The warm-up now waits too; after a restart it had taken 4.8 core-seconds during an undo.

## Fixed costs

- **The command's start** read the feature level from `GET /cluster`, which waits for an answer from every node, and for 2 s if one is frozen. It now asks one node. What remains is
  flat: picocli's reflection 36% of the CPU time, and 19% for opening every jar to look for a `System.LoggerFinder`, on another thread.
- **The collector** only copied: 25 MB per pause, half of it for the second time, because every kept replay survives. With `-XX:MaxTenuringThreshold=0 -XX:MaxNewSize=256m` on a heap of 4 GiB,
  its threads took 0.50 to 0.60 core-seconds in five undos, against 0.74 to 0.90 in thirteen with a threshold of 1. The bound is for an undo's first pause, which otherwise follows a young generation of up to 60% of the heap.
  They remain recommended options, since they suit only a storage node's large heap.
- **The compiler.** On five machines the only rehearsal before the first undo had run 14 minutes earlier, when the load began. Rehearsals now repeat after 2, 4, 8 and 16 minutes; that gain was not measured.
  After a fresh rehearsal, the first undo still compiled for 4.3 s. Of that, 1.2 s recompiled two protobuf writers that met a second encoder class, and the rest is flat.

## Deliveries

Release 0.3.0 and fdf1cfa7 took turns on 4 cores, with `bench serve lmtp --connections 32` and 6 shards. Per delivery, without the compiler, the storage nodes took 4,175, 3,057 and 3,935 µs
against 4,066, 2,749 and 3,177, and the front-end 684, 533 and 707 against 629, 493 and 606. **That shows no regression, but the noise exceeds the 12% in question.** The profiles differ as follows.

| Share of the storage nodes' samples | 0.3.0 | fdf1cfa7 | Now |
| --- | --- | --- | --- |
| Building replay segments | 2.5% | 5.1% | Unchanged; it pays for the replay |
| RocksDB's point reads | 5.8% | 7.6% | `META` has a row cache |
| Preparing a delivery, with its reads | 2.7% | 4.2% | The same |

The front-ends' profiles do not differ in the delivery path. The shard's counters, the absent row of a staged filter and the delivery counts were read from RocksDB for each request or batch: 2.9% of the
samples here, and 2.4% on a separate machine. Those reads now hit the cache. The change was not timed. The rest is flat: the log's two syncs 6 to 9%, sockets 6 to 7%, and parking and waking threads 8%.

## Tried without a gain

| Option | Result |
| --- | --- |
| RocksDB's `HyperClockCache`; a hash index in data blocks | A read took 19.5 and 21.7 µs against 20.1, on one thread. |
| A Bloom filter on the memtable | A read took 13.8 µs against 20.1, but an insert 2.15 against 1.76. In a commit, inserts take four times as long as memtable reads, so it cancels out. |
| Slices of 0.3 ms for the request threads, beside bursts like those of apply threads | In the C model, p50 4.8 against 4.9 ms, and p99 23 against 26. It needs a system call that glibc wraps only since 2.41. |

## Fault tests

All on four cores of the shared machine. There the nodes are each other's foreign load, so these runs test the pacer and the deferral, and hardly `SCHED_IDLE`.

| Run | Result |
| --- | --- |
| `campaign --seed 7`, first version | Stopped after 8 faults for lack of time, before its checks |
| `campaign --seed 11` with kills, freezes, restarts and slow nodes; load average 150, with builds on the same cores | **P6 failed:** in the fault-free undo, the five reported writes to one mailbox took 2.3 to 2.8 s. The workers of all nodes used about 0.4 cores then, which suggests the machine. No control run shows that. Stopped during its checks. |
| `observe --large-mailbox-emails 1500`, with a higher scheduling weight than other programs on those cores | Passed: five fault-free undos |
| `campaign --seed 11 --faults KILL,FREEZE --large-mailbox-emails 1500` on 9be7130b, with that weight | **`UNDO_COMPLETES_OR_ABORTS` failed:** a replay ended 3 s after its limit of 2 minutes. All three nodes had worked on its last shard, for 10 to 14 core-seconds each, and its leader had moved. No other check failed. The cause was not traced. |

The path of a process that has `RLIMIT_NICE` but not `CAP_SYS_NICE`, as under the systemd unit, was not run, because the machine refused to raise that limit. A process with neither was seen to detect that.
