# The remaining cost of the commit

**Problem.** With [cutover parts](cutover-parts.md), a cluster's profile showed 200 µs per changed mailbox for building and
80 µs per replica for applying. The prototype applied in 12 µs.

**Result.** Building plus three applies is about 11% cheaper. That is far from the prototype.

## Method

`CutoverBenchmark DIRECTORY 4000 50` ran on a busy machine, where one build's rounds ranged from 39 to 58 µs for applying
and from 70 to 115 µs for the workers. Those figures could not separate the variants. So the variants ran side by side
under async-profiler, and the table divides each part's CPU samples by those of `MailboxReplayer.catchUp` in the same
process, whose work no variant changes. The samples cover all ten rounds, the JIT compiler's warm-up included.
No variant was measured by itself on a cluster.

| Variant | Building, each run | Apply thread, each run | RocksDB's write, within that |
| --- | --- | --- | --- |
| Before | 0.96, 0.97 | 0.64, 0.63 | 0.16 |
| A: reused totals and notice settings | 0.75, 0.84, 0.81, 0.88 | 0.59, 0.59, 0.60, 0.61 | 0.15 |
| A, and unsorted rows that bypass the write buffer's index (rejected) | 0.82 | 0.63 | 0.24 |
| A, and commands of 2,560 rows instead of 1,024 (rejected) | 0.85 | 0.56 | 0.14 |
| **A, sorted rows that bypass the index, and a cloned digest** | 0.86, 0.93, 0.91 | 0.54, 0.55, 0.56 | 0.18 |

A does not touch the apply thread, so its 5% there shows the method's error. Without that, the total gain is 8%.

## Each change

- **Reused totals** save 5.8% of the building profile. Their serialization, another 3.4%, only moves to the replay step,
  which the table omits. A mailbox with a verb between the two steps gains nothing; the benchmark has none.
- **Notice settings read once per view** save 4.4% of building.
- **A cloned SHA-256 digest** cuts the hash of the notice's Message-ID from 3.8% of building to 1.4%.
- **Bypassing the index** gained nothing by itself, because the memtable's insert hints need ascending keys. With the
  sort on the worker, each replica saves 8% of applying, and one pays about as much of building.
- **Larger commands** would save about 7% of applying, but live writes would wait 2.5 times as long behind each.

## What remains

Both profiles are flat.

- Point reads are about a third of building: the head, two folders, and the row of each restored email. The email's
  row cannot be derived from the history, which lacks the body's location and the usage.
- The notice is a fifth of building, and computing its size is a third of that.
- RocksDB's write is a third of applying, about 15 µs, and so alone exceeds the prototype's figure. Only fewer rows would
  cut it. One redirect row per folder instead of one per moved message would save an estimated 4 of 36. Not built.
- Work per command is a fifth of applying: parsing, the undo's state and results rows, and waking the leader.
