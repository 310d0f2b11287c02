# The store's layout

## Problem

A node applies every verb of 24 replicas, and the main job needs 37 million history records on a disk of about 30 GB.
Each row that a verb writes costs a memtable insert, a flush and several compactions, so the number of rows per verb
decides both.

## Departures from the initial design

| Initial design | Built | Why |
| --- | --- | --- |
| A MODSEQ index, and expunge records | History rows list the changed UIDs and link to the folder's previous change | Saves a put and a delete per changed message, and a second kind of retention. A client more than 4,096 changes behind costs a folder scan. |
| A UID index | Bitmaps per 1,024 UIDs; the newest is part of the folder's row | SELECT of 1 million messages reads 1,000 rows (0.6 ms). Small folders need no further row. |
| History keeps the previous version of each changed row | It keeps the model's images of messages | Replay never needs UIDs or MODSEQs. |
| A body lives while a verb names it | Each email has a message count and the position of its last removal | The sweep decides from one row, and parses no history. |
| Four column families | Five | Replies and counters change with every batch and would churn the mailbox rows' files. |
| The horizon advances no faster than monotonic time | At most 1.1 times as fast | At exactly 1, every second without a leader would lengthen the window for good. |
| Every write is logged | A write that names no message is not | It cannot change anything on any timeline. |
| Anonymous mail matches an incomplete transaction | It first waits up to 4 s for that transaction | Matching at once loses one of two deliberate, concurrent repeats. Not matching duplicates a quick retry. |

These were reasoned; the alternatives were not built.

## Where the apply thread's time goes

A flight recording of `StoreBenchmark verbs` had 1,064 native samples in RocksDB's write, 780 in its get and under 50
elsewhere. Three changes were measured, each by itself. The four variants ran side by side, three times, on a machine
with a load average of 65 to 95. Mean µs of apply-thread CPU over the five verbs:

| Variant | Run 1 | Run 2 | Run 3 | |
| --- | --- | --- | --- | --- |
| Unchanged | 38.2 | 30.0 | 35.3 | |
| Memtable insert hint per mailbox | 31.0 | 30.1 | 30.8 | Kept: between 0 and 19% less |
| Heap cache of 32,768 small rows | 37.8 | 32.2 | 38.9 | Dropped; `store-row-cache.patch` against f59dec4 |
| Memtable Bloom filter | 37.6 | 33.3 | 37.0 | Dropped |

The cache was the expected winner, because almost every verb reads its mailbox's head and a folder. A likely reason that
it gained nothing: the head's get loads the skip-list nodes that the verb's other gets and inserts then use, so without
it they pay those misses instead. The benchmark visits mailboxes evenly; skewed traffic was not measured.
