# Halving the replay's cost per verb

## Problem

A verb cost 2.05 µs of workers at full size, against 0.82 in the single-shard benchmark and a roofline of 0.22
([where-the-time-goes-0.4.0.md](where-the-time-goes-0.4.0.md)). Missing replay segments were the suspect.

## What explains the gap

Five nodes of 8 cores on quiet hosts, each with a full-size node's 12.5 million verbs and peak traffic, at commit 8a0fa865: **1.55 µs per verb,
with 0.08% of the verbs in no segment.** So missing segments do not explain a first undo. They do matter after a restart: in the next undo,
three of the five nodes lacked 6 to 25% of their larger shards' verbs ([segment-eviction.md](../bugs/segment-eviction.md)).

A node's profile had the benchmark's shape: filter 23%, families 23%, descriptions 12%, outlines 7%, opening the mailbox 7%, totals 6%.
No stage was peculiar to a cluster. The benchmark itself took 1.3 to 2.2 µs on a busy host, with 766,000 verbs in ten segments and `--passes 50`. Its 0.82
came from 149,000 verbs. I attribute the rest to cores and caches that are shared, which I could not measure directly.

Of the suspected regression since 0.4.0 I found one cause: each mailbox read its own horizon from RocksDB, 4% of both profiles. Counting steps in Sieve
is a null check for a site filter. Release 0.4.0 itself was not timed again.

## Changes

`StoredReplayBenchmark` on that shard, one thread, ns of CPU per verb. **The machine was shared and heavily loaded.** The builds ran at the same time, three
times; each figure is the mean of five warm rounds. All gave equal checksums. Each row adds to the one above.

| Build | ns per verb | Allocated bytes per verb |
| --- | --- | --- |
| Before (3565e81a) | 1,751; 1,544; 1,493 | 624 |
| Fragments, and heads in batches | 1,223; 1,157; 1,092 | 479 |
| Memoized families | 1,065; 1,085; 1,047 | 342 |
| Implications between tests | 969; 858; 873 | 316 |
| Collections on demand, and skipped verbs | 900; 879; 814 | 290 |

| Incident | Before | After |
| --- | --- | --- |
| Rewritten script | 3,296; 3,303; 3,177 | 2,464; 2,357; 2,421 |
| Realistic, 150,000 verbs, a fifth of the mailboxes with a script | 2,887; 2,925; 2,774 | 2,015; 1,616; 1,822 |
| Body filter, 40,000 verbs (one run, two rounds) | 4,708; 4,294 | 3,630; 3,900 |

- **Fragments.** One verb in eight names an affected email, so every page of rows was read, decompressed and scanned: 15% of the profile, and parsing another 8%.
  Without its ids, time and client, an ordinary verb is one of a few byte strings. A segment keeps those in a dictionary, and drops the row.
- **Heads in batches.** A point read between other work took 10%, and a MultiGet of 128 takes 3%. One scan shows that none of them has its own horizon.
  This and the fragments were timed only together.
- **Memoized families.** For an email with one message, the rules' result depends only on the sequence of fragments. `FamilyTrie` keeps one node per sequence, and a
  family is a pointer to it. Anything else, such as a copy, a repeat or a folder verb, *expands* the family by running the rules on that sequence, so the rules exist once.
  A trie of 2,048 nodes per shard left 4% of the standard families expanded. A node is computed by replaying its whole sequence, so the shards now share one trie of 8,192.
- **Implications.** A repair usually narrows or widens a test. If the stored result of `:value "ge" "2"` is false, so is that of `"6"`; likewise for substrings,
  wildcards and lists. That removes two of the standard incident's three tests for most mail, and nothing of the rewritten script's cost.
- **Collections on demand.** A kept replay had 271 objects and 10.9 KB, mostly empty collections, and the collector took 0.58 cores during a replay. It now has
  156 and 6.9 KB; both counts are with memoized families. The effect on the collector was not measured by itself.
- **Skipped verbs.** The segment reader passes over a verb that names no followed email. In one comparison that took 873 to 822 ns; the table cannot resolve it.
- **Realistic mail.** A user's script read each whole header from RocksDB (14%), and now reads its fields from the segment. The omitted bytes still count towards its limits.
  The layout entries (7%) come from the segments too.

## A window with an earlier undo

On the five nodes such a replay took 30 to 42 core-seconds instead of 19.6. By its profile:

| Share | Cause | Change |
| --- | --- | --- |
| 29% | Each discard verified the email's header in RocksDB, in both plans | The builder verifies each header, so a verdict on a segment's fields needs no check. |
| 9% | Reading the layout entries and the earlier cutover | They come from the segment. |
| 13% | Families | A cutover is one more step in the trie. |

On the benchmark's shard, after a committed undo and with the faulty filter as the repair, all changes together took a verb from 2,184; 2,321; 2,340 ns
to 835; 905; 898, with equal checksums. These three were not timed by themselves.

**One result changes.** If a header row is damaged after its segment was built, a header filter now decides on the intact copy, and may discard the email.
Before, the email was kept with the reason `damaged`.

## Cost

| | Before | After |
| --- | --- | --- |
| Segments of the standard shard, MiB | 109 | 86 |
| Of the realistic shard | 147 | 140 |
| Building from the rows in a new JVM, µs per verb | 9.8; 9.6 | 10.2; 10.4 |

Building from the rows is about 6% dearer. Merges no longer copy and compress the rows of client verbs, which was not timed. The tries
together take up to 1/64 of the heap ([swift-1](../bugs/swift-1-tries-fill-heap.md)).

## What failed, and wrong guesses

- **The JVM's default inlining** seemed to gain 18% in one pair of runs. With four variants at once it gained nothing: 970, 962, 935 and 1,012 ns.
- **Evaluating a page of fields in one loop.** I expected cold code to be the filter's cost. The same evaluations in a tight loop were no faster, so it was not built.
- **A cache from field values to results** was rejected again: the realistic incident's values do not repeat.
- **Dropping a replay's state** after its totals would save the collector's work. But a mailbox with a new verb would then be replayed alone at the commit, at ten times the cost.
- **A merge without a conflict** gave the skip an outdated bit shift, and no test asserted which verbs it skips. `ReplaySegmentsTest` now does.

## What stands in the way of 0.6 µs

On five nodes with the same load (a854684a, other hosts than the run above, one run each), **a first undo took 0.88 µs per verb, and a second 0.95.** A third, with a node
killed in the commit, took 1.30. At most 0.03% of the verbs had no segment. That build still had the skip's wrong shift. The profile is flat again: the one remaining test 20%, of which the search with its field is a quarter;
families 16%; outlines 13%; descriptions 12%, mostly reading three columns for one delivery in eight; totals 9%; heads 7%.
A rewritten script spends 62% on its 20 columns and their tests. A body filter spends 63% on bodies that the text index cannot decide.
