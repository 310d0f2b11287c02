# IMAP sessions: threads, views and round trips

## Problem

An idle connection may cost 32 KiB, a command should cost one quorum round trip, and a session must translate sequence
numbers for a folder of any size.

## Decisions

**A virtual thread exists only while there is input.** The parser pulls lines and literals with blocking reads, so a
command can be refused before its literal is requested, and back-pressure is a blocked write. The alternatives were a
parked thread per connection (a stack each) and a callback state machine (paging and streaming inverted in every
command). Neither was built or measured. IDLE holds one outstanding `Watch` request and no thread.

**The view is a RoaringBitmap.** It has rank and select, and removes one UID without copying the rest. For the measured
folder (10,923 messages in 5,461 runs) it takes 8.2 KB; by calculation, ranges of two longs would take 87 KB.

**Every request carries the session's change cursor.** The response brings the folder's changes, so NOOP, STORE, MOVE,
EXPUNGE and FETCH take one round trip, which `ShardContractTest` asserts. A second one is needed for `\Seen` after a body
fetch, for `\Recent` (never with IMAP4rev2), and for reporting the flags of a message that was never shown.

**A plain EXPUNGE does not send the view**, which would grow with the folder. It selects every `\Deleted` message that is
present, plus the UIDs on which this session stored `\Deleted`, so that those are forwarded. This departs from the
initial design in one case: a UID that a cutover retired, and that another session had marked, is not forwarded.

## Measurements

From 1,000 to 16,000 idling plaintext connections on one front-end, on a shared 32-core VM:

| Maximum heap | Live heap per connection | Resident memory per connection |
| --- | --- | --- |
| 2 GiB | 12,413 B | 41,736 B |
| 320 MiB | 12,399 B | 11,522 B |

The first resident figure is above the goal. The live heap is the same in both, so the difference is heap that the
collector took for garbage. 100,000 connections were not run (20,000 open files per process), nor was TLS measured.
