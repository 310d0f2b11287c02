# With a full spool disk, reads of a large email closed the connection (clients-5)

**Found by** an independent tester (a model), area clients.

**How it showed.** `FETCH BODYSTRUCTURE`, `FETCH BODY.PEEK[1]` and `SEARCH BODY` of a 1.4 MB email each ended with
`BYE [UNAVAILABLE] Internal error`, although reads must go on while a disk is full.

**Cause.** A read that needs the MIME structure copies the email to a file, and a file error counted as an internal one.

**Fix.** After a file error, the spool of a read continues in the heap, within its mailbox's share of the memory budget. If
that is spent too, the command gets `NO`, or the connection closes if a response has begun. A full spool does not make the front-end unready,
because it still serves every read. A large `APPEND` reads and discards
the rest of its literal, so that it cannot pass for commands, and gets `NO [UNAVAILABLE]`.

`cluster status` still said nothing, because only storage nodes reported their free space. A front-end's heartbeat now says when the largest
email would not fit, and the status warns. A thread of its own reads the free space, so a stalled disk stops no heartbeat.
`ClusterDiagnosisTest.fullSpoolIsAWarning` failed without that, and `operator/status_omits_full_spool.py` now exits with 0.

The same tester's lead on `IDLE` held too: if its first poll failed for lack of memory, the session answered `NO` and took
the next command for a `DONE`. It now counts as idling only after that poll.

**Cost.** Up to 1.5 times the email's size in heap while the disk is full.

**Test.** `ResourceLimitTest.largeEmailIsReadWithoutSpoolSpace`, `appendWithoutSpoolSpaceIsRefusedAndKeepsTheSession` and
`ShardContractTest.refusedIdleLeavesTheSessionReadyForCommands`, which failed without the fixes.
`bug-tests/imap/full_spool_disconnects_readers.py` exits with 0 after the fix.
