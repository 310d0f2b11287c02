# Failover time

## Problem

The slowest write should take 300 ms when a node is killed and 600 ms when it freezes. In 0.1.0 a follower waited three
ticks of 100 ms before it probed the leader, and another tick whenever the other follower had not yet noticed. The
500 ms timeout for a frozen leader was rounded up to ticks as well.

## Changes

| Change | Removes, by calculation |
| --- | --- |
| The end of the control connection starts a probe of the leader at once | Up to 300 ms after a kill |
| A refused pre-vote is repeated after 10 ms, for three ticks | Up to 100 ms |
| A leader without a silence of three ticks in the last 5 s gets exactly 80% of the timeout | 100 to 200 ms after a freeze |

A lower `election_timeout` would have been simpler. It also shortens the limits for syncs and for a silent quorum, and
gives a new or stuttering leader less time, which is when elections repeat. Both followers must still agree.

## Results

The setting is that of [slow nodes](slow-nodes.md), and the changes were measured only together. Slowest write in ms:

| Event | 0.1.0 | Now |
| --- | --- | --- |
| SIGKILL | 387, 457 | 282, 290, 328 |
| SIGSTOP for 2 s | 685, 735 | 513, 523, 551 |

The third trials are from the run whose p99 was 45 to 62 ms without a fault. Four minutes of a saturating load, peak
traffic and an undo had no election.

After one kill, the successors served from 212 to 260 ms, while a whole hand-over takes about 30 ms. The likely cause is
that Linux frees a process's memory before it closes its sockets, so a node with more memory would fail over more slowly,
up to the time for a freeze. These nodes had about 1.4 GB resident.
