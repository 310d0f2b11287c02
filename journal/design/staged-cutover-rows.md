# The rows of a staged cutover

This is the design of release 0.1.0. [cutover-parts.md](cutover-parts.md) has its successor.

## Problem

Writing a moved message takes about 20 µs, so 200,000 changes in one command would stop a shard for 4 s. They must be
written in small commands while the mailbox takes writes, and appear at one position.

## Options

| Option | Why not |
| --- | --- |
| Copy the mailbox under a new key prefix, and switch | The cost follows the mailbox's size, and every live write is done twice meanwhile. |
| A visibility field in every row | Every read pays for it always, and a message needs two rows under one key. |
| An overlay key range, consulted only between publishing and folding | Chosen. The verb logic does not know of it. |

Only the last was built.

## What an overlay alone cannot do

Live writes and the stage share three kinds of row.

- **Folder rows and UID bitmaps.** The stage keeps differences, and publishing merges them. So publishing is not constant
  time, as the initial design asks: it reads one row per 1,024 affected UIDs. For 200,000 moves spread over 1 million
  messages it took 31 ms, once, in code that the JIT had not compiled.
- **Email rows.** Changes of the message count commute, so a live change is repeated on the overlay's copy.
- **The staged message itself.** A live write withdraws its staged rows and computes them again from the same record.
  Leaving that to the leader would make the indexes depend on the leader noticing every write.

`StagedCutoverTest` compares a staged cutover under random writes with an inline one on a twin.

A follow-up notice had the same problem: a stale client that empties a folder of 200,000 forwarded UIDs would make the
apply thread rewrite the whole notice for each page. Above 200 records the verb stores only the records and a pending
task, and the leader writes the notice. This departs from filing it in the same step.
