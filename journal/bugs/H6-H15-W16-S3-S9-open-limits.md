# H6, H15, W16, S3, S9: limits that remain

All were the developers' notes. The scripts are in `bug-tests/limits/`.

## H15, W16

See [the spool](H8-H15-protocols-2-spool.md) and [header padding](W16-header-padding.md).

## S3: a flood of small emails delays light users

- **Symptom:** under deliveries of 8 KB at three times the capacity, a light user's p99 exceeded 250 ms (`small_email_flood_delays_light_user.py`).
- **Cause:** the backlog waited in an event loop's sockets, where nothing orders it.
- **Fix:** an email below 128 KiB takes a turn after it has been received, in a fair queue that is weighted by bytes. Larger emails do not enter it.
- **Cost:** such an email can wait 1.5 s, or get `451`.
- **Test:** `ReceivePacerTest` calls a new method, so it could not run without the fix.

These are single runs of a prototype on an overloaded machine. The committed code has the last row's design.

| Turns per pass, and refusals | Successes, of capacity | Light user's p99, ms |
| --- | --- | --- |
| No turns, five runs | 71 to 127% | 483 to 819 |
| 12, after 1.5 s | 5% | 348 |
| 32, after 1.5 s | 12% | 350 |
| 128, in the large emails' queue, which refuses at `RCPT` | 53% | 301 |
| 64, never | 91% | 178 |
| 128, never | 142% | 144 |
| **128, after 1.5 s** | 92% | 162 |

The committed code passed the script in three of three runs, with a p99 of 111, 99 and 131 ms, at a load average of about 40 on 32 cores.
These further runs used the script's cluster and command, at the given size. Other work caused most of the load.

| Body | Load average | Successes, of capacity | Light user's p99, ms |
| --- | --- | --- | --- |
| 1 MB | 141 | 72% | 471 |
| 1 MB | 126 | 66% | 141 |
| 1 MB | 93 | 83% | 93 |
| 1 MB | 42 | 95% | 99 |
| 1 MB | 44 | 87% | 82 |
| 1 MB | 40 | 105% | 98 |
| 8 KB | 89 | 103% | 236 |

## S9

See [weak components](S9-weak-components.md).
