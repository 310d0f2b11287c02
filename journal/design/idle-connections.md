# 100,000 idle connections

## Problem

A front-end should hold 100,000 idle connections at 32 KiB each. Only 19,000 had been tried, because the available machines
allow 20,000 open files per process. That limit was left alone, so **100,000 sockets on one front-end have still not run**. Two
measurements each cover a part, and docs/reference/serving-performance.md has their present figures:

| Measurement | Covers | Omits |
| --- | --- | --- |
| `IdleSessionBenchmark` | One IMAP service and shard client with 100,000 sessions, timers and watches | The listener, sockets, the selector |
| `bench/idle-frontends` | 100,002 TCP connections to one cluster | More than 16,667 in one process |

## What broke

- **The default `max_connections` of 50,000** would have refused half of them. It is now 120,000.
- **An outage made every session poll.** A failed watch woke its session within a second. The session polled for 2 s on a virtual
  thread, failed, and began again. The route copied all of these pending calls every 25 ms.
- **A closed session stayed in memory for up to 2 minutes,** held by its watch. This was found by reading, and not measured.
  Closing now cancels the watch's future. The request itself remains until its timeout.
- **Six generators would have run out of ephemeral ports,** because they bound the same source addresses. These now depend on
  the seed.

## Polling against a queue of watches

`WatchSender` keeps interrupted watches in one queue per shard. One request per queue waits for a leader, and then 1,024 watches
go out every 25 ms. A watch carries its MODSEQ, so the new leader completes it at once if it missed a change. No session
wakes without a change, and each keeps its own deadline, so a failover does not align their keep-alives.

100,000 sessions, a 2 GiB heap, three storage nodes and the front-end on six cores, at a load average of 30 to 75. Three runs
of the old code and four of the new, of which only the last three alternated:

| | Each session polls | Queue (chosen) |
| --- | --- | --- |
| One node killed: p99 from a delivery to `EXISTS`, ms | 927; 987; 827 | 216; 220; 297; 387 |
| Two killed: the front-end's cores | 2.9; 3.6; 3.7 | 0.24; 0.32; 0.32; 0.49 |
| Two killed: its resident MiB | 1,855; 2,003; 2,069 | 1,241; 1,479; 1,477; 1,649 |
| After their restart: p99 to `EXISTS`, ms | 4,129; 5,523; 5,108 | 574; 625; 1,562; 1,029 |
| After their restart: p99 of the deliveries themselves, ms | 1,044; 1,503; 1,254 | 143; 167; 231; 212 |
| Live heap per session, KiB | 5.41 | 5.55 |

The rate has a price: when all 100,000 watches move, the last one waits 2.5 s. With a single shard the slowest `EXISTS` after
the restart took 2.9 s.

## Wrong guesses, and what was left

- **The watches would exhaust the RPC budget of a peer,** and starve ordinary requests. It holds about 400,000 of them, and a
  shard accepts 500,000. A run with all 100,000 on one shard passed, so they got no connection of their own.
- **The kill of one node would overload the others.** It only delayed notifications by a second. The harm needed a lost quorum.
- The benchmark first failed by itself: Netty derives a local channel's address from a 31-bit hash code, which collided.
- A keep-alive costs three requests every 2 minutes: the password check, a poll and the next watch. They could be one. At about
  0.2 cores for 100,000 sessions, that was not worth a change of the protocol.
