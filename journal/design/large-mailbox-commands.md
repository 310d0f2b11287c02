# Commands on a large mailbox, and the start of a command

## Problem

`bench commands` showed that a CLI command took about 0.9 s to start, and that on a million messages `message trace` took
91 s, `mailbox history` 43 s, a text search 23 to 42 s, the first `FETCH 1:*` 19 s, `undo inspect` 14 s and a search by
flags 2 s. docs/reference/serving-performance.md has the present figures. The ones below come from a shared 32-core VM with a load
average of 40 to 170, so only those within one table row or one alternating series are comparable.

## The start of a command

`undo status`, median of seven alternating runs at a load average of 114. Each row includes those above it.

| Version | Elapsed, s | CPU, s |
| --- | --- | --- |
| Class data sharing archive and C1, already with only the named subcommand built | 1.12 | 1.50 |
| AOT cache, picocli in the Java 8 format, no search for Groovy closures | 0.88 | 1.17 |
| HTTP and JSON classes initialized on two other threads | 0.78 | 1.26 |
| One compiler thread, compilation thresholds times 8 (chosen) | 0.42 | 0.68 |
| The same with picocli as released | 0.62 | 0.84 |

- **The AOT cache alone gained nothing** (1.27 s against 1.21 s). picocli is released as Java 5 bytecode, and the cache
  omits such classes, together with ours whose verification needs them. `PicocliUpgrade` rewrites them beside the cache, so
  the distribution still has the library unchanged.
- **Wrong guess: picocli's reflection is most of the time.** Building only the named subcommand was lost in the noise. Of
  578 ms on the main thread with the cache, 90 ms opened all 66 jars to look for `groovy.lang.Closure`, 80 ms woke the
  compiler threads, 75 ms generated annotation proxies and 56 ms initialized a TLS provider that plain HTTP never uses.
- **`-Xint` beat C1 with its default thresholds** (0.92 s against 1.17 s), which suggested raising them.
- **Training with HTTPS failed.** It saved 0.04 s of 1.19 s on a TLS cluster and slowed `undo --help` from 0.41 to 0.69 s.
  The handshake's time is elliptic-curve arithmetic in the interpreter, not class loading. A command on a TLS cluster still
  takes more than twice as long.
- **The cache is created by the launcher, not by Maven,** because it is valid for one JDK build and one set of jar times.
  That costs the first command about 8 s. It holds no machine code, so a copy that keeps its times works on another CPU.
- `undo run` needed no change: its poll is a long poll that the coordinator answers when the phase ends.

## What was slow, and what each change gained

| Command | Cause | Change |
| --- | --- | --- |
| `message trace` | Each page of 500 matches read the whole later history, and 10,000 matches were described to print 100. With more matches, the result was the newest of the *oldest* 10,000. | One pass selects the newest keys, a second describes only those. |
| `mailbox history` | Pages of 2,000 were read one after another into one JSON tree. The server converted each email id through Jackson's `valueToTree`. | Pages of 5,000 are printed while the next is read. |
| `undo inspect` | It copied the whole mailbox into sorted maps twice, and sorted it three times. | It keeps the messages that the window names, and the newest 500 others of each folder. |
| Search by flags | Every row went to the front-end. | The shard answers with UID ranges, from the bitmaps for `\Seen` and `\Deleted`. |
| Text search, long `FETCH` | The shard and the front-end took turns. Each email cost up to three point reads. | Three requests are in flight, and a page is two MultiGets. |
| `mailbox export` | One HTTP request and two shard requests per email, in batches that waited for their slowest. | 32 small emails share a request, and 32 requests run continuously. |

`bench commands --messages 10000,200000`, once before and once after, both with the AOT cache. Each row has its own change,
but the log and the store also changed between the runs: `STORE 1:*`, which only the hash below touches, went from 5.3 to 4.0 s.

| 200,000 messages | Before, ms | After, ms |
| --- | --- | --- |
| `message trace --recipient` | 25,852 | 1,730 |
| `mailbox history` (before: with the benchmark parsing the output) | 11,102 | 5,802 |
| `undo inspect` | 3,855 | 855 |
| SEARCH UNSEEN, a count | 378 | 10 |
| SEARCH FLAGGED | 409 | 141 |
| SEARCH SUBJECT | 5,354 | 1,640 |
| SEARCH BODY | 9,115 | 1,800 |
| First `FETCH 1:* FLAGS` | 4,155 | 1,938 |
| `mailbox export` of 10,000 | 15,041 | 4,691 |

- **MultiGet by itself,** on 150,000 messages in table files: the shard's CPU time for a SUBJECT and a BODY search fell
  from 2.2 to 1.0 s. With an ASCII path in the case folding, the front-end's fell from 1.0 to 0.6 s, and the searches from
  1.03 and 2.31 s to 0.77 and 1.20 s.
- **`MessageId` had a bad hash.** Its low 23 bits are mostly zero, so the 500 messages of a verb shared a few buckets. The
  tree bins were 69 of the 597 samples on the apply threads during a first `FETCH 1:*`.
- **Reading ahead has a price.** One client wrote a flag in a loop to another mailbox of the same shard. Its p50 and p99 were
  5 to 11 and 13 to 30 ms on the idle cluster, 7 and 30 to 43 ms during text searches, 10 and 25 ms during `STORE 1:*`, and 12
  and 70 ms during a first `FETCH 1:*`, which now has up to three verbs of 500 messages in the log. Bodies are not read ahead,
  because they would count as shown to a client that may never receive them.
- **Reading ahead first had a defect,** which a review found. The remainder of a slice is requested after later slices, so
  a cutover between them let one command show the new timeline and then the old one. A slice from an older timeline is now
  read again. The published run on a million messages precedes that fix; a later run on 10,000 was no slower.

## A second pass, on a million messages

Three alternating runs per version on one data directory, after a restart each, on six cores at a load average of 18 to 75.

| Command | Change | Before | After |
| --- | --- | --- | --- |
| `mailbox export`, files/s in the first 12 s | One `syncfs` per group, one thread at a time in the directory, 128 emails per request | 3,547; 3,772; 4,926 | 11,223; 17,171; 16,674 |
| `COPY 1:*`, s | A cursor reads the email rows of a page | 31.8; 30.1; 31.8 | 24.1; 26.2; 27.5 |
| | Then: the Message-ID index row is not rewritten | 24.1; 26.2; 27.5 | 17.3; 21.2; 22.6 |
| `DELETE`, s | The cursor | 26.1; 24.0; 27.6 | 21.2; 23.7; 23.4 |
| | Then the index row | 21.2; 23.7; 23.4 | 14.1; 17.0; 18.1 |
| SEARCH SUBJECT, the second one, s | The shard sends only the searched fields, and reads headers with the cursor | 5.1; 5.3; 4.8 | 4.0; 3.9; 3.7 |
| `mailbox history`, the second one, s | The next page is requested before this one is parsed; no boxed ids; JSON straight to bytes | 10.7; 10.0; 10.2 | 8.4; 8.4; 7.9 |

- **Wrong guess: the export waits for the disk.** It used 491 s of system time in 231 s: half in `O_SYNC` writes, and most of the
  rest in `open` and `rename`, where 32 threads contended for two directories. Syncing each file at the end of a batch had
  gained little (3,900 files/s against 2,900 to 3,500, with no server).
- **`syncfs` was first rejected** because it flushes other programs' files too. It is now used only from 1,000 missing messages,
  and only on kernels and file systems where it equals `fsync`. Files are renamed after the sync, so an interruption loses only
  the groups in `tmp`. An export that was ended at 196,313 files resumed to 1,000,000 of the right sizes. No power loss was tested.
  The larger requests showed no gain by themselves in single noisy runs (13,900 files/s with 32 emails).
- **MultiGet for the email rows failed.** It cut their reads from 5.3 to 4.0 µs per message, and the command's time not at all.
  With the cursor, the whole verb fell from 9.6 to 5.1 µs. `AdjacentRows` returns to point reads when fewer than a third of the
  rows belong to the page, so a folder that is sparse in its mailbox gains nothing.
- **The index row helps only while another copy exists.** The benchmark deletes a copy. Deleting an email's last message still
  removes that row.
- **Selecting the fields on the shard gained no time by itself** (4.3 s before and after). It moved work: the front-end's CPU time
  fell from 4.1 to 1.6 s, and the shard's rose from 6.4 to 7.8 s, which the cursor brought back to 6.3 s. It stays because it
  keeps 2 GB of headers off the network.

## Not done

- COPY and DELETE are now bound by one page at a time: a commit, and then about three row writes per message on the apply
  thread. `mailbox history` is a chain of dependent pages, and parsing the records is the largest link.
- Three quarters of a trace's time on the shard is parsing history records, mostly the images of verbs that name 500
  messages. A reverse cursor would end the first pass early; only an index by email would shorten the second.
- Text search has no index, and bulk writes send one page at a time, which keeps the shard's other clients responsive.
