# One leader thread and one pacer

**Problem.** Release 0.1.0 had [four throttles](undo-throttle.md). On 8 cores they left a third to a half of each node idle
during the commit, and on 2 cores they protected nobody. The leader's state was spread over a dozen synchronized classes.

[A later change](idle-workers.md) replaces the back-off on a dedicated machine.

## Design

- **Leader.** Workers return results and change no shared state. One thread per node moves each mailbox through a
  `MailboxStatus`. Listing reads no mailbox row: it takes ids from the replay segments, and the workers read the heads.
  The price is that the replay no longer starts with the longest histories; the commit still does.
- **Dormant mailboxes.** The commit's first directive logs `commit_position`. A mailbox without a verb between the replay's
  start and that position is out of scope, on every replica and under every leader.
- **Pacer.** Workers and apply threads charge their wall time to one allowance, and workers sleep when it is overdrawn. Every
  100 ms the allowance moves towards what would put the process at 85% of its cores. It never falls below 40% of them.
- **Memory.** Replays lease a quarter of the memory budget. Waiting for memory could deadlock a single worker, so the first
  lease that does not fit is exempt from the sum, and later ones start again after 200 ms.
- **Warm-up.** Eight undos of about 1,000 synthetic mailboxes each, in a temporary database: 12 to 15 s on one low-priority thread.

## Runs

Five storage VMs of 8 cores and two load VMs, on shared hosts; 62.7 million verbs in 250,000 mailboxes, `--passes 50`, peak
traffic, page cache dropped. Each row is **one** first undo on restored data after a restart, with the code of `70b47d4c` or
its predecessors. Latencies are those of the first load machine; the column before the undo shows how noisy the hosts were.
No verification found a wrong mailbox.

| Change | Undo, s | p99, ms | p99 before, ms |
| --- | --- | --- | --- |
| A: `-Xmx8g`, zstd segments, 1 GiB log; the pacer backs off at 1.3 times the earlier mean latency | 28.9 | 100 | 40 |
| B: LZ4 segments, 2 GiB log; it backs off at 2 times | 18.3 | 119 | 42 |
| C: B, with background work deferred. Read from CPU samples; the next run cut its verification short | about 17 | | |
| **D: C, with `-Xms8g -XX:+AlwaysPreTouch -XX:MaxTenuringThreshold=1`** | **11.9** | 51 | 22 |
| E: C, with a pre-touched heap and ZGC | 13.0 | 79 | 27 |
| F: E, with a target of 110% and next to no back-off; workers yield every 0.2 ms | 14.4 | 73 | 33 |

| Core-seconds per node, beyond live traffic | A | C | D |
| --- | --- | --- | --- |
| Workers | 46 | 33 | 27 |
| Apply threads | 12 | 11 | 9 |
| Compaction | 7 to 22 | 0 | 0 |
| Collector | 6 | 4 | 1.5 |
| Compiler | 5 | 3.6 | 3 |
| Leader thread | 2.3 | 1.7 | 1.2 |
| Building segments | 2.5 | 0 to 1 | 0 |

**Roofline.** Live traffic and the VM's network tunnel leave 5 to 6 cores. D's 42 core-seconds need 7 to 8 s of them, plus the
command's start. D left about 2 cores idle on average, including its start and its tail.

## A killed node, and two cores

One run each, with D's options; on two cores the heap was 3 GiB and `storage.memory` 2 GiB. No mailbox was wrong.

| Setting | Undo, s | p99, ms | p99 before, ms |
| --- | --- | --- | --- |
| One of five nodes killed after 8 s | 20.2 | 59 | 33 |
| Two cores; the pacer's floor is 0.8 threads | 124.2 | 57 | 38 |
| Two cores; a floor of 2 threads | 96.6 | 74 | 81 |

The killed node cost 8 s more than D, on noisier hosts, against a target of 5 s. It takes its kept replays with it, and four
nodes repeat them.

On two cores, live traffic takes one, and the undo needs about 65 core-seconds, because the smaller heap keeps only a part of
the replays. So the target of 30 s is below the roofline. In both runs some VMs lost much of their time to other tenants. The
first sat at its floor and got half a core: the pacer charges waits for a core as work, a mistake that the old budget had also
made. In both, some nodes stopped replaying seconds before the commit began; why they took no more tasks is not known.

## What failed

- **Backing off on latency, again.** In A the collector's pauses kept the mean latency above the threshold, so the pacer sat at
  its floor with 2.3 cores idle, and p99 was still 2.5 times that before. B changed three things at once; their separate gains are unknown.
- **The heap mattered more than any pacing.** With `-Xmx8g` alone, a node counted 90 to 100 pauses of 1.3 s in all from its start to
  the undo's end; in D, about 20 of 0.3 s. The hosts were also quieter during D, and its three options were not measured apart.
- **ZGC** has no pauses, but took 10 core-seconds.
- **Filling the cores (F)** made each core slower, and the undo no faster.
- **Deferring compaction was not shown to gain by itself:** with a 2 GiB log, B ran none. The deferral's measured gain is the 3
  core-seconds of scrubbing and segment building. It covers compaction because of A, where the commit's flushes triggered it.
- **Treating a failed command as a conflict** looped for ever, since the rebuilt part differed from the one that failed. Its parts are now logged alone.
- **Followers apply in batches,** so they decline a commit's first tasks. The leader asks again before it gives up their replays.

The p99 target of 1.3 times is missed in every run on 8 cores. The warm-up's own gain, and a later undo against the first, were not measured.

600,000 verbs in 100,000 mailboxes, 4% of them changed, took 3.4 s on three local nodes of a busy machine, against a target
of 1.5 s. It was not profiled.

The floor of 2 threads is `pacer-floor.patch`, against 7b21a996. It was measured after the release's fault checks had begun,
so the release has the lower floor. It changes nothing from five cores up.
