# The spool: one user could fill it, stall others with it, or end the front-end (H8, H15, protocols-2)

H8 and H15 were the developers' notes, which independent testers (models) showed in the areas `imap` and `limits`. Another found protocols-2.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| H8 | Two unfinished `APPEND`s filled a spool of 16 MiB, and another mailbox's delivery got 452 | Only the number of sessions bounded the files | `SpoolSpace`: a mailbox or SMTP client stops at half of what the others leave. It reads the free space at each write, since a budget that is fixed at the start misses a disk that fills later. |
| H15 | One file operation was delayed by 3 s, and NOOP on other connections waited as long | SMTP wrote, hashed and closed the file on its event loop. IMAP did so on the few carriers of its virtual threads. | These run on `SpoolThreads`, and the connection reads no more meanwhile. |
| protocols-2 | 70 sessions that fetched 980 `BINARY` items each reached `vm.max_map_count`, and the JVM exited | Each item mapped the file anew | A spool reuses its mapping |

SMTP's separate heap budget for spools is gone too (part of H9); the process's budget already covered those bytes.

H15 named two more cases. A TLS handshake read the certificate's files on its event loop. A thread now does, and a handshake waits for it for at most a second,
once per stall (`ListenerTest.stalledKeyFileDoesNotStopHandshakes`, which failed without the fix). The wait of the apply thread for a worker that compiles a filter
under `FollowerWorker`'s lock no longer exists: `ShardPlan.getFilter` compiles at first use, outside that lock.

**Cost.** A thread switch and a `statfs` for each piece of an email above 192 KiB. On a nearly full disk, a file is refused somewhat earlier.
A spool is still read through its mapping by the thread that uploads it, which blocks only if the kernel has evicted pages that were just written.

**Tests.** `SpoolSpaceTest`, `SmtpSessionTest.stalledSpoolDelaysNoOtherConnection` and `EmailSpoolTest`; each failed with its fix taken out.
`unfinished_appends_fill_spool.py`, `stalled_spool_delays_connections.py` and `binary_fetch_mappings_end_frontend.py` exit with 0.
