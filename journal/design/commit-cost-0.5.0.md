# The commit's cost per changed mailbox, for release 0.5.0

**Problem.** At [full size](where-the-time-goes-0.4.0.md) a changed mailbox cost 200 µs to build and 66 µs on each of three replicas. The limit is about 76 µs, and the aim was 150.

**Result: the aim is missed.** The cost fell to 0.71 times. At that ratio the 400 µs would be about 285; that was not measured on separate machines.

| µs per changed mailbox: median (range) of six rounds in three side-by-side runs | 3565e81a | After, with the other changes of that day |
| --- | --- | --- |
| Building | 243 (221 to 266) | 158 (138 to 181) |
| Leader thread | 43 (40 to 47) | 42 (39 to 45) |
| Applying, on one replica | 96 (90 to 107) | 69 (65 to 74) |
| Bytes allocated by applying | 25,900 | 14,800 |

## Method

**All times are from a shared machine,** at load averages of 100 to 180. Three real nodes on four of its cores never finished compiling, so their profile served only
to find costs. The times are thread CPU time in one process that opens a copy of a shard from `bench undo` (1.2 million verbs in 50 passes, 4,170 changed
mailboxes, an empty block cache and memtable), replays and commits. Shares "on real nodes" are from async-profiler on one of five separate machines with the full
load per node, before these changes: 1,250 samples of applying cutovers, 980 of building, 119 of the leader thread and 362 of the compiler.

## Each change

| Change | Its own gain | Evidence |
| --- | --- | --- |
| A cutover derives the rows of restored and removed emails | Building: 210 to 153 µs, together with batched head reads | Those reads were 31% of building on real nodes. The first folder read took over about 15 µs of their cache misses. |
| A scan finds messages that an earlier cutover placed together | Building a revert: 255 to 207 µs | Three alternating rounds in one process |
| No search for pending returns in a shard that began at level 4 | 8% of building a later undo, and a read per flag write after an undo | Share on real nodes |
| A view caches up to 64 ranges of id salts instead of one | 4% of building in a local cluster with many leader changes | Profile share; little without leader changes |
| The writer caches the undo's parsed state and results; folder rows are patched; the row cache is locked once; commands had 1,536 rows instead of 1,024, which was [later reverted](#the-pipeline) | Applying: 89 to 109, then 72 to 75 µs | Timed together. In profiles the cache saved 12 µs, and the rest about 3 each. |
| Totals are stored unparsed, and summed once per 16 KiB | Applying: 9.5 to 3 µs, and less parsing | Profile |
| The write batch is serialized into an array of its exact size | 2.5 KB less allocation per replica | Copies were 11% of applying on real nodes. Not timed. |
| One memtable insert hint for all state rows | Inserts: 28.1 to 25.6 µs; live writes 18.8 µs with either | RocksDB alone, with filled memtables. Not visible with an empty one. |
| An entry with cutovers is written before the next applies | Not measured: the single process has no follower | Reasoned from cache misses on real nodes |
| The window of pending commands follows the round trip | None while nodes lack CPU time | See below |
| A first conflict is repeated without a hold | With 3% conflicts, building, the leader and three replicas: 635 to 572 µs, or 2 ms per conflict | Four alternating rounds in one process; both include the racing deliveries |

**Why a derived row is safe.** Its constant fields never change, not even in a salvage, and the segment builder marks an email only if the derivation equals its row. The
usage comes from the replay's live family. The release position is set to the present, which can only delay reclaiming. [An earlier attempt](undo-speed-after-0.2.0.md)
broke the counts, so a temporary comparison with the stored row ran under `UndoPropertyTest`: about 12,000 derivations, and no difference. `SegmentReplayPropertyTest` keeps that check.

## The pipeline

- With two commands per round trip, a shard of 6,250 mailboxes needed 7 s at 60 ms, whoever built them. So up to 12 were allowed. The first version grew with its own
  queue ([pace-2](../bugs/pace-2-cutover-window-fills-a-slow-link.md)). The gain on a slow network was computed, not measured.
- **The window cost latency.** On five separate machines, a854684a committed in 3.5 s instead of 4.5, on other hosts. But the client p99 over the undo was 218 to 242 ms (52 to 88 before it), against 60 to 70 with
  two commands of 1,024 rows, and 300 to 420 ms in the commit's first second. The nodes lacked CPU time, so the window gained nothing there. That run predates the fix of pace-2, whose effect on this is
  not measured. The window is now limited to 3 commands of 1,024 rows, and [the full-size run](where-the-time-goes-0.5.0.md) has its latency.
- One apply thread needs about 0.4 s for such a shard, so it does not bound the last shards.
- A verb between the replay and the commit adds about 80 µs to its mailbox's cutover (50% of the mailboxes got a delivery).
- With a hold, a conflict cost an estimated 4 ms over three replicas, or ten cutovers: a hold and a command of its own run code that is cold in the CPU's caches. On real nodes, the urgent
  threads' time suggests that under 1% conflicted at twice the peak. Four times the peak was not run.

## Rejected

| Option | Result |
| --- | --- |
| One MultiGet for the heads, folders and emails of 32 mailboxes ([patch](../patches/cutover-prefetch.patch)) | Reads 103 to 91 µs, within the noise. A key costs about 6 µs in a batch too. I had expected half. |
| Compressing commands | LZ4 gives 1.92 times for 8.7 µs and 2.5 per replica; Zstandard 2.31 for 12.8 and 5.5. The saved bytes cost about as much (estimate). It would pay where the disk or the link is the limit. |
| Redirects packed per folder | Not built: a tenth of the rows, or about 4% of the total, for a new row format |
| Keeping the head and the folders from the replay | Not built: about 25 µs, which a write in between would turn into a loss |

The fixes since 0.4.0 added nothing to this path that shows in its diff or its profiles. The two releases were not timed against each other.

## What stands in the way

A cutover writes about 36 rows, and RocksDB's insert alone takes 25 to 30 µs on each replica: more than the whole limit. Only a layout without rows of their own for a message's
location, its Message-ID and its retired UID would halve that. Of building, the head and the folders are 59 µs and the notice is 30; the rest is flat. A cutover still takes 2,400 bytes of log.
