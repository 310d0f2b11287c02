# imap-11, imap-13, limits-13: one log entry could write without bound

**Found by** independent testers (models), areas imap and limits.

**How it showed.** 24 concurrent RENAMEs of 19,531 folders (imap-11), or 480 concurrent COPYs of messages with 64 KiB of
keywords (imap-13), ended every storage node with `OutOfMemoryError`, and again at each restart. Ten such RENAMEs kept a
shard from delivering for 25 s (limits-13).

**Cause.** An entry holds up to 256 commands, chosen by the size of their requests, and its writes and replies stayed in
the heap until its end. The reply table kept a copy of every unconfirmed reply. Nothing bounded the folders of one RENAME,
or one mailbox's share of the log.

**Fix.** Smaller entries do not help a log that already holds such an entry, and a refusal by heap size would make replicas
diverge. So:
- Once an entry has written 4 MiB, the state machine commits between its commands. The counters row then holds the number
  of applied commands, and a restart resumes there. The entry's last commit removes the number, so the rows after an entry
  are those of earlier releases.
- Meanwhile the row starts with a marker that release 0.2.0 refuses as an unknown format; it would apply those commands
  twice. Below feature level 3, a checkpoint that may hold the marker fails and is repeated, because a peer may be old.
- A batch keeps 8 MiB of responses. A further one becomes "outcome unknown", and the client's retry gets the stored reply.
  The reply table keeps only sequence numbers in the heap.
- From level 3, a RENAME of more than 5,000 folders or 1 MiB of names gets `NO [LIMIT]`. Paging it would give up its
  atomicity.
- The leader has at most 8 such commands of one mailbox in flight, or one RENAME (`WriteLimiter`).

**RENAMEs that 0.2.0 logged** have no limit of their own, and several shards that applied one each at the same moment added up. A node
now applies such entries one at a time. One RENAME is bounded by the limits of 20,000 folders and 1 KiB per name. Six shards that each
renamed 18,900 folders with such names ran out of a heap of 400 MiB without the lock, and finished in it with the lock; the default
settings need 1 GiB. `LargeEntryTest.shardsApplyTheirLargeRenamesInTurn` is a smaller case, which also failed without the lock.

**Cost.** A mailbox completes at most 8 such commands per log round trip. A node that stopped within a large entry must run
this release once more before it can be rolled back.

**Tests.** `LargeEntryTest` applies entries of RENAMEs, COPYs and STOREs at level 2 under a capped heap, resumes an interrupted entry and compares
all rows, and checks the RENAME limit. `WriteLimiterTest` checks the share.
All cases of both failed with the fixes disabled. The three scripts
were run again and pass. In that of imap-13, 81 of the 480 COPYs succeed and the other sessions are disconnected for overload.

Release 0.2.0 was also driven into each crash with heaps of 1 GiB, until all three storage nodes had exited. Started on
those data with the fix, the cluster served again after 49 s (RENAME) and 12 s (COPY), with all 24 renames and 7,200 copies.
