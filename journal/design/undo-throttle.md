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
  take 42 s for a shard's 6,250 mailboxes. That case is reasoned, not measured. In that commit, setting `MAX_COST` to
  `MIN_COST` in `CutoverPacer` gives the fixed variant.
- **Collectors and huge pages are within the noise.** G1 paused for 20 to 50 ms twice a second during the baseline's
  replay, so the full-size runs use ZGC. G1 stays the default, since it needs no spare heap.

Replay then had a fixed throttle: its threads ran at nice 15, and the kernel gave them what was left. `SCHED_IDLE` was tried once at full size and showed no gain in p99, and it risks starving a slow node.

## What the first full-size runs taught

The first run on 40 nodes, with the one-at-a-time commit, took 69.1 s: 36 s of replay and 31 s of commit. Its p99 was 170 ms,
but 162 ms already before the undo. No mailbox was wrong.

- One front-end's VM lost 40% of its time to other tenants. A sixteenth of all traffic went through it, which is enough to
  set p99. Later runs left out that VM and the two slowest storage VMs.
- Most nodes logged ZGC allocation stalls, some above 200 ms, as replay began: the collector had let the heap fill at the
  earlier, low allocation rate. `-XX:SoftMaxHeapSize` keeps headroom.
- Replay was 86% done after 22 s, and then waited 14 s for the slowest nodes. A shard replays only on its leader, so an
  undo takes as long as the slowest machine.

During the second undo one storage VM was taken away by its provider, 8 s in. Its eight shards had new leaders within
120 ms of each other, nothing was refused, and the first load machine's slowest write took 554 ms. But the undo took 161 s,
because one shard on a slow VM committed only 47 mailboxes per second. Its worker, then under `SCHED_IDLE`, prepared each
batch only after the previous one had applied, and the profile showed it reading headers for notices and newer
deliveries. Three batches are now prepared at once, while still only one is in the log.

The series of `5ecc905` had no allocation stall and half the p99, and a killed node cost 8%.
But its first undo took 76 s, longer than the 69 s above. It differed in several ways at once: 12 load machines instead of
16, the soft heap limit, less JIT inlining, and 53 more of our own VMs busy on the same provider. Which of them cost the
time is not known. The next steps, by expected gain, became [the second design](#the-second-design):

1. Let followers replay mailboxes for a slow leader, or move its leaderships. About 25 s of the 76 are tails.
2. Make a cutover cheaper to apply. It is half of the CPU time, and each change costs two point reads and about five writes
   on three replicas.
3. Pace staged cutovers like batches. A window ten times longer stages many mailboxes, and its p99 was 350 ms.

## The second design

Everything above describes `5ecc905`. This section's runs share one cluster of 5 storage VMs and 2 load VMs, with half
the main job's history per node (31 to 36 million verbs in all) and its full share of peak traffic. Latencies are those of
the first load machine. Successive undos alternate between the two filters, which moves the time by about 2 s.

### Pacing by apply time

The first pacer shrank a command whenever its *round trip* was 12 ms above the best one seen. On these VMs noise alone
does that, so it sat at its floor of three mailboxes, and the commit was bound by round trips: slowest exactly on the
slow machines. But a client waits only while a command is *applied*. `CutoverPacer` now sizes a round by its apply time,
and `ApplyBudget` spaces a node's rounds so that applying takes a fixed share of its cores. Stage parts take the same path.

| Share for applying | Round | Undo, s | p99, ms | p99 before, ms | CPU use during the commit |
| --- | --- | --- | --- | --- | --- |
| 40%, not counting the store's write | 3 to 8 ms | 12.8 | 151 | 36 | 93% |
| 12%, the same | 3 to 8 ms | 13.7 | 82 | 34 | 90% |
| 4%, the same | 1 to 2 ms | 19.3 | 52 | 42 | 55% |
| 12%, counting the write | 1 to 3 ms | 20.9, 22.5 | 37, 39 | 26, 23 | not recorded |

Wrong guess: that the time inside `apply` is most of a cutover's cost. With [read sets](cutover-cost.md) it is about a
sixteenth of what the node spends, so the first two budgets limited nothing. The timer now runs until the store is written.

The share also followed the latency throttle for a while, from 17% to 32%. That gave 19.4 s at a p99 of 34 ms on equal
machines, but 101 ms with one slow machine: its peers' clients were fast, so its peers flooded it with commands to apply
as a follower. An undo ends with its slowest leader anyway, so the share became a fixed 16% (`64d74cc`).

On an overloaded machine the fault suite's undo then missed its two-minute limit. The likely causes: at nice 15 a worker got
under 1% of a core, and the budget counted waits for a core as work. Workers now run at nice 7, and the share is 11% of
*CPU* time (`531fea4`). The suite and the failed campaign seed passed afterwards. The two changes were not measured apart.

### A fixed against a latency-driven replay throttle

All variants run at nice 15. The order was that of the rows, twice; the commit share was 12%.

| Replay workers of 8 cores | Undo, s | p99, ms | p99.9, ms | p99 before, ms |
| --- | --- | --- | --- | --- |
| Fixed, 8 | 20.9, 22.5 | 36.9, 38.9 | 49.7, 53.2 | 25.5, 22.5 |
| Latency-driven, 2 to 8 | 23.3, 23.8 | 32.1, 31.1 | 44.3, 42.8 | 23.6, 20.7 |
| Fixed, 4 | 22.9, 24.3 | 32.1, 30.2 | 44.0, 41.7 | 21.8, 22.0 |

A low priority is not enough: eight workers cost 6 ms of p99 and save 2 s. The latency-driven throttle ties with the
best fixed one here. It stays because four is right only for this load: an idle node gets every core, and a full disk
queue, which no priority protects, also lowers the level. Setting `UndoThrottle.MIN_LEVEL` to 1 gives the first row.

### Followers that replay

A leader offers the end of its queue to its followers, and a follower accepts once its own shards are done. It keeps those
replays and prepares their cutovers later. Returning finished diffs at once would be simpler, but they go stale for
exactly the busy mailboxes. Moving leaderships would discard the leader's cache and pause its clients.

One storage node was confined to 3 of its 8 cores, of which it also lost a third to other tenants:

| Followers | Replay, s | Undo, s |
| --- | --- | --- |
| Do not replay | 29 | 42.4 |
| Replay | 10 | 22.2 |

That is one run each. Four more runs took 27.8, 16.4, 31.4 and 20.4 s, but the script probably switched the variant one
run early, so they prove nothing. The commit cannot be shared: every replica must apply every cutover.

### The full size

`531fea4` took 52.6 s at a p99 of 84 ms, against 47 ms before the undo. So the time goal is met and the latency goal is not.
The 20-node runs of `64d74cc` had a p99 of 43 to 59 ms. The suspects were nice 7 instead of 15, the budget in CPU time, and
slower machines, since loading also took a quarter longer.

### Looking for the cause on five nodes

One cluster of 5 storage VMs with 31 million verbs ran `531fea4`, with the settings changed between undos in the order
A A B C D D C B A. Latencies are those of the first load machine.

| Variant | Undo, s | p99, ms | p99 before, ms |
| --- | --- | --- | --- |
| A: nice 7, share 11% | 23.7, 22.1, 24.2 | 37, 37, 36 | 25, 25, 19 |
| B: nice 15 | 22.4, 21.6 | 45, 34 | 33, 27 |
| C: `SCHED_BATCH` and 30 ms slices for workers, compaction, compiler and collector | 20.8, 24.3 | 45, 34 | 35, 23 |
| D: share 7% | 34.0, 33.2 | 37, 33 | 26, 23 |
| A, with one node confined to 3 cores | 24.2 | 39 | 24 |
| C, the same | 25.3 | 48 | 26 |
| The same node, and share 7% on the others | 32.8 | 41 | 28 |

No setting separates from the others. Both 45s came while two VMs lost 10 to 15% of their time to other tenants, and p99
had risen by as much before the undo. In all 12 runs the undo multiplied p99 by 1.2 to 2.0, and the full size, at 1.8, is in
that range. So the first two suspects are unlikely, and the 84 ms probably follow from the 47 ms that those machines gave
without an undo. That is an inference from five nodes: the full size was not run again.

A request thread waited 0.03 to 0.3 ms for a core at each wake-up, and the cores were a third idle. The rest of the added
latency is a wait behind a cutover round on the apply thread, and whatever the busy VM does to its network tunnel, which was
not measured. The first undo's profile, over all five nodes:

| Threads | Share of CPU time |
| --- | --- |
| Undo workers: replay | 20% |
| Undo workers: preparing cutovers | 8% |
| Apply threads: cutovers | 7% |
| Apply threads: live verbs | 5% |
| Apply threads: writing both to RocksDB | 8% |
| RPC | 13% |
| Live reads | 9% |
| Flushes and compactions | 7% |
| Compiler; collector; Raft log | 5%; 4%; 3% |

### The slowest leader's budget

Those runs showed something else. One node always finished 5 to 7 s after the first, with idle cores, and the full-size
commit was 95% done 12 s before its end. The budget charged each round three times, once per replica, because a node also
applies two peers' cutovers. But once the peers are done it does not, so the node that the undo waits for used a third of its
share. A round now pays for the follower work that the node has really applied, up to that factor of three, and the share
is 10%.

With it, five nodes at the full load per node took 35.5, 32.8 and 34.2 s, against 45.3, 38.9 and 43.9 s for `64d74cc`. Those
were other machines, and other changes lie between the two, so this change's own gain is not known. In the same runs the
first and last node finished 4 to 8 s apart, in undos half as long again as those above. The full size was not run again.

A rerun of the 25-million-verb window timed out while loading. The loader plays each mailbox in order, so its 50,000-verb
mailboxes need about 11 minutes at these round trips, by extrapolation from the 66 s of the short window. That one undid in
4.5 s, at a p99 of 37 ms.

## Keeping replays for the commit

With the cache disabled, on a cluster like those above, `undo run` took 23.9, 35.0 and 35.5 s against 20.2, 15.1 and 13.3 s
(these include 5 s of command start-up). The gap grows with repeated undos, which evaluate two filters, and would be the
whole replay time with a body filter. The cache keeps the replay and not just its diff, because under load a diff is stale
for exactly the busy mailboxes, which have most of the verbs. `UndoOptions.cacheBytes` of 0 gives the other variant.

## Skipping unaffected mailboxes

[skip-unaffected-mailboxes.patch](../patches/skip-unaffected-mailboxes.patch), against `92ef53a`, first runs the repaired filter over a
mailbox's deliveries and skips the replay if no verdict changes. It skipped 308,833 verbs and replayed 12,342,478: 13% of
the mailboxes are unaffected, but they are the small ones. Replay took 9.2 s against 5.9 to 8.1 s without it. Finding out
that a mailbox is unaffected costs the history scan and the filter, which are 85% of replaying it. Dropped.
