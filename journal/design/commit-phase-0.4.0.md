# The commit phase, for release 0.4.0

**Problem.** The commit took about half of an undo, and competed with clients for cores.

| Change | Why |
| --- | --- |
| Recent head writes are tracked exactly. | Collisions in the table made cutovers read their mailbox's head. |
| A partial cutover command waits for the pending one. | Each command costs every replica as much as several parts. |
| Only the workers are charged to the pacer, and two always run. | Applying other leaders' cutovers used up a slow node's allowance. |
| Checkpoints are deferred during an undo. | A commit logs enough to make replicas flush and checksum their new files. |
| Logged-in users' mailboxes go first. | They are the ones who wait. |
| A page's emails are read in one batch. | Point reads were a quarter of the build. |
| Undos are rehearsed on the node's own history. | The JVM compiled much of the replay again during the first real undo. |
| A small diff is kept from the replay. | The commit computed it again from cold families. |

**No change's own gain was recorded.** Together they passed one fault campaign (seed 11, 33 faults) and the runs of full-size-0.4.0.md.
Packing a cutover's rows, and writing none for an unchanged mailbox, are not done.
