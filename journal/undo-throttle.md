# Keeping clients fast during an undo

**Problem.** The [baseline](baseline.md) met the throughput target with a client p99 of 234 ms. Its time series put
nearly all of that in the commit: live requests queued on the apply thread behind three 48 KB cutover commands per shard.

## Variants

Eight clusters ran at the same time, each with 5 storage VMs of 8 cores, 12.5 million verbs and its share of peak traffic.
Each undid its window three times. The VMs share hosts with other tenants and lost up to a sixth of their busy time to them, and
each variant had its own VMs, so differences under 30% mean nothing. Times are the cluster's own, without the command's start.

| Commit throttle | Collector | Undo, s | p99, ms | p99 before the undo, ms |
| --- | --- | --- | --- | --- |
| Fixed: three commands of about 13 mailboxes in flight (like the baseline) | G1 | 11.4, 11.1, 7.0 | 170, 108, 104 | 35, 22, 26 |
| Latency-driven, one in flight; also skips unaffected mailboxes | G1 | 17.4, 16.9, 10.4 | 71, 56, 57 | 43, 36, 30 |
| Latency-driven | G1, huge pages | 19.3, 8.6, 6.8 | 90, 64, 53 | 51, 30, 35 |
| Latency-driven | Generational Shenandoah, huge pages | 15.3, 9.4, 6.8 | 64, 125, 44 | 34, 27, 26 |
| Latency-driven | ZGC | 15.7, 10.4, 6.2 | 63, 45, 65 | 35, 30, 19 |
| Latency-driven | ZGC, huge pages for `malloc` | 15.0, 10.7, 8.6 | 57, 61, 52 | 27, 32, 30 |
| Fixed: one command of about 3 mailboxes | ZGC, huge pages for `malloc` | 12.9, 12.6, 7.4 | 54, 51, 38 | 19, 20, 17 |

- **One command in flight is the gain:** it halves p99, for about 30% more time on the first undo.
- **Latency-driven against fixed is a tie here,** because the pacer mostly sits at its floor, which is the fixed size. It
  stays because a fixed size is wrong elsewhere: with a round trip of 20 ms between zones, 3 mailboxes per command would
  take 42 s for a shard's 6,250 mailboxes. That case is reasoned, not measured. Setting `MAX_COST` to `MIN_COST` in
  `CutoverPacer` gives the fixed variant.
- **Collectors and huge pages are within the noise.** G1 paused for 20 to 50 ms twice a second during the baseline's
  replay, so the full-size runs use ZGC. G1 stays the default, since it needs no spare heap.

Replay has a fixed throttle: its threads run at nice 15, and the kernel gives them what is left. A feedback loop was not
built for it. `SCHED_IDLE` was tried once at full size and showed no gain in p99, and it risks starving a slow node.

## What the first full-size runs taught

The first run on 40 nodes, with the one-at-a-time commit, took 69.1 s: 36 s of replay and 31 s of commit. Its p99 was 170 ms,
but 162 ms already before the undo. No mailbox was wrong.

- One front-end's VM lost 40% of its time to other tenants. A sixteenth of all traffic went through it, which is enough to
  set p99. Later runs left out that VM and the two slowest storage VMs.
- Most nodes logged ZGC allocation stalls, some above 200 ms, as replay began: the collector had let the heap fill at the
  earlier, low allocation rate. `-XX:SoftMaxHeapSize` keeps headroom.
- Replay was 86% done after 22 s, and then waited 14 s for the slowest nodes. A shard replays only on its leader, so an
  undo takes as long as the slowest machine. Letting followers take mailboxes is the next step; it is not built.

During the second undo one storage VM was taken away by its provider, 8 s in. Its eight shards had new leaders within
120 ms of each other, nothing was refused, and the first load machine's slowest write took 554 ms. But the undo took 161 s,
because one shard on a slow VM committed only 47 mailboxes per second. Its worker, then under `SCHED_IDLE`, prepared each
batch only after the previous one had applied, and the profile showed it reading headers for notices and newer
deliveries. Three batches are now prepared at once, while still only one is in the log.

The final series ([figures](../docs/performance.md)) had no allocation stall and half the p99, and a killed node cost 8%.
But its first undo took 76 s, longer than the 69 s above. It differed in several ways at once: 12 load machines instead of
16, the soft heap limit, less JIT inlining, and 53 more of our own VMs busy on the same provider. Which of them cost the
time is not known. Next steps, by expected gain:

1. Let followers replay mailboxes for a slow leader, or move its leaderships. About 25 s of the 76 are tails.
2. Make a cutover cheaper to apply. It is half of the CPU time, and each change costs two point reads and about five writes
   on three replicas.
3. Pace staged cutovers like batches. A window ten times longer stages many mailboxes, and its p99 was 350 ms.

## Keeping replays for the commit

With the cache disabled, on a cluster like those above, `undo run` took 23.9, 35.0 and 35.5 s against 20.2, 15.1 and 13.3 s
(these include 5 s of command start-up). The gap grows with repeated undos, which evaluate two filters, and would be the
whole replay time with a body filter. The cache keeps the replay and not just its diff, because under load a diff is stale
for exactly the busy mailboxes, which have most of the verbs. `UndoOptions.cacheBytes` of 0 gives the other variant.

## Skipping unaffected mailboxes

[skip-unaffected-mailboxes.patch](skip-unaffected-mailboxes.patch), against `92ef53a`, first runs the repaired filter over a
mailbox's deliveries and skips the replay if no verdict changes. It skipped 308,833 verbs and replayed 12,342,478: 13% of
the mailboxes are unaffected, but they are the small ones. Replay took 9.2 s against 5.9 to 8.1 s without it. Finding out
that a mailbox is unaffected costs the history scan and the filter, which are 85% of replaying it. Dropped.
