# A cutover as parts of finished rows

## Problem

Release 0.1.0 logged a diff and a rendered notice, and three apply threads computed the same rows
([cutover-cost.md](cutover-cost.md)). Above 256 changes a second path staged the diff. It started again whenever the user
changed a folder or a subscription, held the whole diff in the heap, and put all folder records into one command.

## Decisions

Only the chosen options were built. [docs/design/storage.md](../../docs/design/storage.md#cutovers) describes the result.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Rows that hold the Cutover's position | The apply thread builds these 9 or so from a seal: 7% of its time. Arrivals and release positions take the worker's position, as staged rows did; the history pin and `PurgeBounds` allow for that. | Reserved positions: a snapshot taken in between would include a cutover that had not happened. Byte templates with holes: every encoder would exist twice. |
| Detecting a stale part | A write count in the head. A replica skips reading it if a local table shows no write since the worker's view. | The verb position misses `\Recent` claims, quota changes and reclaiming. |
| Fetches in the last round | They wait with the writes, at most 500 ms. | Tolerating harmless ones needs the history on the apply thread, and a head that is merged instead of copied. |
| Live writes to a stage | The worker follows the history and computes pages of 32 changes again. It keeps each page's digest, keys and effects, and no records. | Restaging on the apply thread is the second apply path. Pages by email do not bound anything, because `COPY 1:*` gives one email a million messages. |
| Folders, bitmaps and folder records | Computed whole in each round, and only differing rows are shipped. They go through the overlay, so publishing takes constant time. | Tracking each row's inputs would make a round independent of the number of changed folders, at much more code. |
| A user who is faster than the staging | After about four times the first pass, that mailbox's writes get a retryable error. Fetches go on, but each message is logged as shown only twice. | Refusing writes during every large cutover is simpler, but 0.1.0 served them. Never refusing does not end under a `STORE 1:*` loop. |
| Rolling upgrade | Below level 2, the inline command of 0.1.0. Larger mailboxes wait for the rise, which no longer waits for the commit. | Keeping the old stage builder. |

## Measurements

`CutoverBenchmark` on one 8-core EPYC VM, in µs of CPU per changed mailbox. "Before" is `689a111`, which has the commit
path of 0.1.0. Warm figures are the range over the last five of ten rounds.

| 4,000 mailboxes with 6.5 changes | Runs | Apply, warm | Apply, first round | Workers, warm | Log bytes |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 99–115 | 248 | 156–177 | 4,307 |
| Finished rows and stored notice; every row and header read | 1 | 46–57 | 80 | 212–233 | 1,757 |
| Before, ten minutes later on a much busier host | 3 | 169–241 | 647–747 | 244–298 | 4,307 |
| Finished rows derived from history, alternating with the row above | 3 | 70–126 | 239–277 | 148–245 | 1,770 |

With 782 changes, which 0.1.0 staged, the apply thread went from 15.9–19.6 ms to 3.5–4.0 ms, and the log from 315 to 167 KB
(one run each, on the quiet host).

Finished rows and the stored notice were measured only together. Deriving rows and descriptions from the replay cut the
reads' share of the workers' profile from 58% to 32%.

**The prototypes' 12 µs to apply and 39 µs to prepare are missed.** A typical cutover writes about 37 rows: 4 per change, 6
for the notice, 2 folders, and the head, history and layout rows.

| Apply thread, with one worker and so small commands | Share |
| --- | --- |
| Memtable inserts | 23–28% |
| The rest of the write buffer's commit | 15% |
| Copying rows into it | 8–11% |
| The seal | 7% |
| Per command: undo state, totals, parsing and wake-ups | about 35% |

The workers' remaining reads are the head, which loads the mailbox's first block, the folders, and the email row of each
restored message. The history does not hold that row.

Rendering notices when they are read costs nothing measurable. `bench undo --verbs 300000 --verb-api --read-changed 1000`,
with the whole cluster on that VM, read the changed mailboxes in 5.12, 4.83 and 5.67 s, against 5.22, 5.27 and 5.37 s for
0.1.0 in alternating runs.

## What is weaker than intended

- The reader of 0.1.0's commands is not small. An old leader can publish a stage during an upgrade, and every replica must
  then hold the same rows, so `ReleasedStage` still restages around live writes at level 1.
- `MessagePlacer` stays, as the one place that gives a message its UID and MODSEQ.
- Reading a staged Cutover's history record, as a trace or a later undo does, still builds its whole diff.
- Renaming or deleting any folder during a stage compares the digest of every page.
