# Memory budget and admission control

## Problem

Requests within the documented limits ended nodes with 1 GiB heaps: 50 deliveries of 25 MiB, a thousand stalled fetches,
eight large HTML emails under a body rule. Bounds counted items per session, so their sum had no bound. At three times
capacity successes fell to zero, because requests ran after their callers had given up.

## Memory

| Option | Verdict |
| --- | --- |
| A semaphore of bytes, first come, first served | One user takes all of it, and a large waiter blocks the small ones. |
| A fixed share per mailbox | Too small for one large email, or too large for a thousand mailboxes. |
| Grant only what leaves free as much as the owner holds (chosen) | Needs no count of users. A large waiter can starve, and then times out with a retryable error. |

Only the last was built. The budget is a constant of the process, like the heap that it divides.

A fetch is charged when its page arrives, not when it is requested. Reserving five pages of 1 MiB beforehand would, by
calculation, have shrunk the pages of ordinary fetches from 26 concurrent ones on.

Sieve still needs each text part in one array. Streaming it would need resumable forms of the HTML reader and of every
match type, on the path that decides an undo's speed, so a large email waits for a reservation instead. Pending writes keep
their own limit outside the budget, so that stalled readers cannot refuse a write.

## Overload

The backlog stays in the front-end, because that is the only place where a refusal is cheap and the order can be changed.
A deadline in the RPC frame would not have covered the time in socket buffers, and release 0.1.0 could not have read it.

These are single runs of `bench overload --seconds 8`, with 4 to 6 cores per process, on a machine that was busy (load
average 15 to 70). Rows differ in core pinning, so compare only the percentages and orders of magnitude.

| Design | Workload | Successes, of capacity | Refusal p99 | Light user's p99 |
| --- | --- | --- | --- | --- |
| A window per storage node, with a fair queue | Reads | 24%; 34% | 2,720; 338 ms | 3,277; 635 ms |
| The same | Deliveries | 63% | None refused | 9,241 ms |
| Continuations get most turns | Reads | 54% | 408 ms | 709 ms |
| A response holds its slot until it is written, and queued continuations count as waiting time | Reads | 85% | 46 ms | 86 ms |
| Each event loop receives four large emails at a time | Deliveries | 86% | 71 ms | 86 ms |

The first design assumed that the storage nodes or the RPC link were the bottleneck. The front-end's event loop was as busy,
and the window did not see it. The likely sequence for reads: half-written fetches filled the budget, pieces shrank to
32 KiB, and each fetch then needed 32 turns, which kept all 4,000 connections busy. For deliveries, one pass of the event
loop read from every connection.

Refusing by event-loop lag was considered and not built: 64 closed-loop connections already cause such lag, and should wait
rather than be refused.

One run with 8 KB deliveries, at a load average above 130, completed 328% of its measured capacity: 64 connections had not
saturated the cluster. The benchmark now uses up to 512 for small emails. Nothing was refused in that run, and the light
user's p99 was 569 ms, so the goals are not shown for small emails.

Runs with all 32 cores per process, where eight event loops receive much faster than the storage nodes write:

| Design | Load average | Workload | Successes, of capacity | Refusal p99 | Light user's p99 |
| --- | --- | --- | --- | --- | --- |
| As above | 213 | Reads | 95% | 75 ms | 185 ms |
| As above | 213 | Deliveries | 98% | 918 ms | 856 ms |
| A received email may wait three times as long as `RCPT` allows | 79 | Deliveries | 113% | 311 ms | 346 ms |

Deliveries miss both latency goals there. The load differs, so the last row does not isolate its change.
