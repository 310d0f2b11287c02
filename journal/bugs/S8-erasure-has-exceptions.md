# S8: deleted mail can stay beyond the erasure bound (a limit)

**Found by** a model that read the project's records. `bug-tests/storage/leaderless_shard_keeps_deleted_mail.py` showed the case without
a leader. Since no fix exists, it now checks the erasure after the leader's return, and the README lists the exceptions as limits.

| Exception | Why it stays | What the operator sees |
| --- | --- | --- |
| A stopped node | No program runs there. | A problem in `cluster status` |
| A replica without a leader | It cannot tell two cases apart: its peers are dead, or they are a majority beyond a partition. In the second case they may have opened an undo that restores the mail. Erasing it would leave a voter without bodies that later entries refer to, so the restored mail would have fewer copies than were acknowledged. In the first case it holds the only copy from which a forced recovery and an undo could restore that mail. | A problem |
| A replica that is out of service | It keeps its files until a peer proves an intact copy, because they may be the last one. | A problem |
| An open undo or a failed verification | The undo needs that mail (see H14). | A warning, which is new |
| Too little space for a rewrite | A file is replaced by a copy, and a copy that exhausts the disk stops the shard (storage-6). | A warning, which is new |

Each of the first four would trade a late erasure for lost mail. Overwriting bodies in place would need no space, but it was not built: a
segment file is shared with the checkpoint by a hard link, and the checkpoint's rows still point to those bytes and verify their checksums.

**No fix exists for a replica without a leader.** Take an email that only replicas A and B have synced, after which A is cut off. In one execution,
C catches up and the user expunges the email through B and C. In another, nobody expunges it, C stays behind, and B's disk is emptied. A
receives the same messages in both. The bound requires that it erases the email in the first, and P1 that it keeps the only copy in the second.

**No safe fix exists for the script's case either,** in which A may have applied the expunge. Two executions look like the script's to A, and need the body:

1. B and C never return. The operator recovers the shard from A and cancels the expunge. Time without a leader does not count against the undo window, because no
   undo can run in it, and A has the only copy. `undo_after_leaderless_period_restores_mail.py` runs this on real processes: after the same expunge, kills and 180 s, the
   email returns with its bytes. Any change that makes the first script pass makes this one fail, so the two demands exclude each other.
2. Let the window follow the wall clock instead, and let the coordinator run on other nodes. One second after the expunge, A, B and C are each cut off from every
   node, and the coordinator accepts an undo of the expunge, well within the window. Each replica sees what A sees in the script, so each erases the body.
   After the partition the undo must continue (UND-8, STO-2), and no copy is left although no disk has failed. This one is an argument, and was not run.

The product keeps the mail, and STO-5 names the exception. Two designs had been examined before, and neither was built:

| Design | Obstacle |
| --- | --- |
| The replica expires the rows by its own clock. | The horizon and an undo's hold on it are log entries. Let B and C commit the hold, B's disk be emptied and C's be damaged. A is then the survivor, the coordinator repeats the undo, and the mail that it restores is gone. Without further faults, A's rows and segment offsets differ from its peers', so every long partition would end in a full download. |
| It zeroes the bodies in place, and a peer repairs them if needed. | Headers and small bodies are in table files that the checkpoint shares, and the log's record has the whole email under one checksum. If all three replicas are cut off from each other, all zero the value. None then passes the verification of its checkpoint or can give a proof, so a partition would need a forced recovery. |

**A full disk.** Headers and small bodies share compressed, checksummed blocks with other mail. Overwriting a block in place is not atomic, so a power failure during it
destroys that other mail. A safe erasure therefore needs the space of at least one copy, and the reserve provides it unless another program has taken that.

**Changed.** The last two cases were silent or only logged. `ResourceLimitTest.erasureLeavesTheMinimumFreeSpace` and
`BodySegmentTest.compactionLeavesTheSpaceThatItsOwnStepsNeed` check the new conditions for lack of space.
