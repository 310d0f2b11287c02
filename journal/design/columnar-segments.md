# Replay in proportion to the damage

## Problem

A replay decompressed and scanned every history row and every header field, and ran the old and the new form of each edited
test. With the new rules it had become slower than that of 0.3.0. Its profile was flat: filter 29%, families 21%,
decompression 14%, totals 7%.

## Design

[storage.md](../../docs/design/storage.md#replay-segments) lists the columns.

- **A lazy outline instead of postings.** Each verb has an outline of about 10 bytes with the emails that it names.
  `RecordOutline` answers from that, and reads the row when a getter needs more. The planner and the rules run unchanged,
  so folder verbs, copies, repeats, users' scripts and earlier undos need no second path. Postings from an email to its
  verbs were not built: they would save only the scan of the outlines, 7% of the standard profile and 9% of the sparse one.
- **Test results and residual scripts.** The builder runs each header test of the recorded filter. `ScriptSpecializer`
  folds those results into the repair's source, and each distinct residual is compiled once. Unlike the
  [detector](differential-filter.md) it needs no alignment and no trust in the recorded verdict, and an affected email
  does not run the whole script. That is what makes columns pay, which [replay-segments.md](replay-segments.md) had rejected.
  The detector remains for history without segments, for over 128 tests, and to avoid reading a body.
- **Damage.** A page that fails its checksum deletes the file, and the current verb is read from the database by key.

`ReplayShortcutsTest` and `SegmentReplayPropertyTest` compare random histories with the plain replay. The second has users'
scripts, cancelled clients and earlier undos. It found a [gap in rule 2](../bugs/edition-1-reliance-across-families.md#rule-2-had-not-followed).

## Gain of each step

`StoredReplayBenchmark` on one shard of `bench/undo-scenario`: 149,000 verbs, or 28,000 for the realistic incident. One
thread, warm code and page cache, ns of CPU per verb. **The machine was heavily loaded.** The builds ran at the same time,
three times; each figure is the median of a process's rounds. All builds after 0.3.0 gave equal checksums. 0.3.0 cannot open
their data, so it loaded its own from the same generator.

| Build | Standard | 4% affected | Realistic | Rewritten |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1,295; 1,180; 1,107 | 562; 803; 810 | 1,514; 1,516; 1,517 | 1,766; 1,981; 1,539 |
| New rules, with Message-ID hashes in segments | 1,474; 1,019; 964 | 851; 950; 606 | 2,279; 2,153; 1,534 | 2,160; 1,604; 1,417 |
| Columns, lazy rows and residuals | 905; 869; 921 | 509; 544; 542 | 1,588; 1,669; 1,584 | 2,036; 2,048; 1,914 |
| Shared verdicts, unplanned ordinary verbs, content keys | 819; 830; 565 | 434; 451; 415 | 1,360; 1,245; 847 | 1,809; 1,947; 1,811 |
| 0.3.0 divided by the last, medians | 1.4 | 1.9 | 1.2 | 1.0 |

The last step has two parts, each compared once with the columns alone. Shared verdicts and unplanned verbs took the standard
incident from 1,094 to 896, and the sparse one from 582 to 445. Email rows were 20% of the realistic profile; with content keys
too, it went from 1,935 to 1,318. Not timed: reading accounts in batches, which were 7.5% of the replay in a running cluster,
and the results of `spamtest`, which no benchmark's filter has.

| Per verb, 0.3.0 and now | Standard | 4% affected | Realistic | Rewritten |
| --- | --- | --- | --- | --- |
| Bytes read | 142, 73 | 141, 22 | 646, 152 | 142, 131 |
| Bytes stored | 141, 146 | 141, 145 | 456, 437 | |
| Building from the rows, µs | 3.7, 5.5 | 2.9, 4.1 | 4.8, 11.4 | |

**The targets are missed.** They ask for 3, 4, 2.5 and 2 times the speed of the whole undo, and the replay alone reaches none
of them. A rewritten script gains nothing: it shares almost no test with the recorded one, and gathering its fields from 20
columns costs what the outlines save. My wrong guess was that skipping unaffected verbs would be most of the gain. They
were cheap already; the cost is per delivery and per affected email.

## Roofline

Shares of the standard profile, applied to 820 ns. The limits are estimates for a 3 GHz core.

| Stage | ns per verb | Limit | What the limit counts |
| --- | --- | --- | --- |
| Three new tests, their fields, and planning | 210 | 50 | 100 bytes and one address for a fifth of the verbs |
| Affected families: parsing, rules and descriptions | 190 | 50 | One verb in eight, without Protobuf objects |
| Outlines and lookups | 150 | 20 | Four varints and a hash lookup |
| Pages of rows | 70 | 45 | 130 bytes at 3 GB/s; with 13% affected, every page is needed |
| Totals | 90 | 15 | One pass over the changes |
| The mailbox's head and setup | 110 | 40 | One uncached RocksDB block per 250 verbs |
| Sum | 820 | 220 | |

Not built:

- **A cache from field values to results.** The standard incident draws its headers from 7,168 templates, so nearly every
  lookup would hit, and none would in the realistic one. The gain would measure the generator.
- **Decoded values in the columns.** Scanning and unfolding are 14% of the rewritten profile.
- **Rules that read serialized records.** Parsing is 10% of the standard profile.

## Capacity

Segments now cover the retention window, instead of 24 hours and 1 GiB. A reader opens only those in its range. A window
with hundreds of files was not measured.

A changed verdict counts as about 480 bytes, and its description for the notice as 300 more. One mailbox now keeps descriptions
in 1/128 of the heap, and reads the rest from the rows. Its replay may take 15% of the heap instead of 10%, which leaves it a
factor of two, and not three, to grow before the commit. `CappedHeapTest`'s case `LARGEST_DOCUMENTED_MAILBOX` scales with the
heap: with 8 GiB it delivered, replayed and committed 2 million changes. The objects themselves did not shrink.
