# The cost of a cutover

This is the design of release 0.1.0. [cutover-parts.md](cutover-parts.md) has its successor.

**Problem.** At full size the commit took 6.8 µs of CPU per verb, half of the undo, and most of it on the shards' apply
threads, where live requests wait behind it. The goal was a third of that.

**Result: the goal is missed.** The apply thread's time fell by a factor of 2.3. Total CPU (workers, and three times apply and flush)
fell by only about 1.5, because
the reads moved to a worker and did not vanish. The log grew by 10%.

## Method

`CutoverBenchmark` commits 4,000 mailboxes with 6.5 changes each, on one replica whose rows are in table files, with a
16 MiB cache. Variants ran side by side, and the figures are the last five of ten rounds. The machine had a load average of
100 to 170 on 24 hardware threads, so absolute times are high and differences under 10% mean nothing. The database is
small and has few files, so a read is probably cheaper than at full size.

## Each change

µs of CPU per changed mailbox, as median (range), over two runs:

| Variant | Apply thread | Workers | Log bytes |
| --- | --- | --- | --- |
| `521109c` | 228 (179–266) | 80 (61–100) | 3,892 |
| and read sets | 120 (103–140) | 178 (149–205) | 4,277 |
| and MultiGet, a batch serialized in Java, a hash check in `RowCache` | 100 (94–125) | 159 (134–206) | 4,277 |
| and the notice's summary from the worker, and the new scheduling | 98 (90–103) | 186 (172–197) | 4,293 |

A third run of the first and last variants gave 212–233 and 97–104 on the apply thread.

- **Read sets** are nearly the whole gain. Point reads were 37% to 41% of the apply thread's time, and they probably also evicted the
  CPU's caches for the rest.
- The third row's changes were timed only together. In profiles, the JNI puts fell from 7.3% of the apply thread to 2.6%,
  plus 2.2% for serializing, and `RowCache.update` from 3.8% to 1.9%. MultiGet explains the workers' column.
- The notice's summary is within the noise here. It was 6.6% of the apply time on a cluster whose JIT compiler had not
  warmed up. The workers' increase in that row is mostly a read of each head when the new scheduler lists the mailboxes.

A staged cutover of 782 changes fell from 32–37 ms to 16–21 ms on the apply thread, and rose from 8 ms to 20–24 ms on the
workers. Its commands now carry read sets, and encode each UID bitmap once instead of twice per change. A part has 128
records instead of 200, and a fold 400 rows instead of 1,000; by the profile's shares each takes under 2 ms. Staging a
change costs about as much as applying it inline (13 µs against 15 with its share of the notice), and folding adds 8.

One pair of runs on a local cluster (three nodes, 2 million verbs, restarted before the undo, almost no live traffic)
compared the first and third variants. Apply time per mailbox and replica fell from 600 to 360 µs, and preparation rose
from 500 to 800 µs. These are far above the benchmark's figures, probably because 7,000 cutovers do not warm up the JIT
compiler. Flushes took 30 µs per mailbox and replica in both. No mailbox was wrong.

## Roofline

A typical cutover writes about 36 rows: 3 or 4 per change, 7 for the notice, and the history, layout, head and two folders.
The measured column is from a profile in which the apply thread took 127 µs. The floors are estimates.

| Stage | Times | Measured, µs | Floor, µs | What sets the floor |
| --- | --- | --- | --- | --- |
| Diff | 1 | 8 | 2 | 6.5 records from tracked messages |
| Notice | 1 | 26 | 5 | Formatting 3 KB, base64 and two hashes |
| Reads | 1, before 3 | 135 | 30 | About five 4 KiB blocks to fetch, verify and decompress |
| Replication | 1 | not isolated | 20 | 4.3 KB, sent twice and logged three times |
| Apply: parse, rules, write buffer | 3 | 80 | 10 | Copying and ordering 36 rows |
| Apply: memtable | 3 | 26 | 20 | 36 inserts in five families |
| Apply: per command, wake-ups | 3 | 21 | 2 | Shrinks with the command's size |
| Flush | 3 | 30, on the cluster | 15 | LZ4 over 5 KB |

The rest of the apply profile is flat: the largest item is `DiffApplier` with 20%, and no method has 5% by itself.

## Why a read set is a cache

The first idea was to trust shipped rows whenever the mailbox's version matches. That is wrong: claiming `\Recent`, setting a
quota and reclaiming an email all change rows without a verb, and every such path added later would be a silent bug.
Instead each replica remembers, per hash of a mailbox id, the last applied index at which it wrote any of its `STATE`
rows. A read set is used only if it is at least that new, so it holds exactly what the replica would read. Replicas may
decide differently, and a restart just disables the read sets that are in flight.

## What failed, and what was not built

- **RocksDB's Java MultiGet returns null for a row whose read failed**, a checksum mismatch included. A read set would have
  replicated that row as absent. `Generation.getAll` therefore repeats each null with a plain Get, and rows that are
  expected to be absent stay out of the batch.
- MultiGet was expected to halve the workers' reads. It saved about a fifth: a mailbox's rows lie in several blocks.
- **Shipping the written rows** instead of the read ones would save an estimated 25% of the remaining apply time, and reach
  the factor of 3. The verb's position is known only when the command applies, and is part of every row of the notice, the
  history and the folders. So only the diff's rows could be shipped, and a stale command would still need the present path.
  That makes two paths in the state machine that must write identical bytes. Not built.
- **One packed row per cutover, folded at the mailbox's next write,** would move most inserts from the commit into live
  writes without saving any. Not built.
- The notice is most of the log's bytes. Compressing it would trade CPU time, which is short, for bandwidth, which is
  not. Not built.
