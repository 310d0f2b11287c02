# S8: deleted mail can stay beyond the erasure bound (open)

**Found by** a model that read the project's records. `bug-tests/storage/leaderless_shard_keeps_deleted_mail.py` shows the case without
a leader, and still exits with 1.

| Exception | Why it stays | What the operator sees |
| --- | --- | --- |
| A stopped node | No program runs there. | A problem in `cluster status` |
| A replica without a leader | It cannot tell two cases apart: its peers are dead, or they are a majority beyond a partition. In the second case they may have opened an undo that restores the mail. Erasing it would leave a voter without bodies that later entries refer to, so the restored mail would have fewer copies than were acknowledged. In the first case it holds the only copy from which a forced recovery and an undo could restore that mail. | A problem |
| A replica that is out of service | It keeps its files until a peer proves an intact copy, because they may be the last one. | A problem |
| An open undo or a failed verification | The undo needs that mail (see H14). | A warning, which is new |
| Too little space for a rewrite | A file is replaced by a copy, and a copy that exhausts the disk stops the shard (storage-6). | A warning, which is new |

Each of the first four would trade a late erasure for lost mail. Overwriting bodies in place would need no space, but it was not built: a
segment file is shared with the checkpoint by a hard link, and the checkpoint's rows still point to those bytes and verify their checksums.

**Changed.** The last two cases were silent or only logged. `ResourceLimitTest.erasureLeavesTheMinimumFreeSpace` and
`BodySegmentTest.compactionLeavesTheSpaceThatItsOwnStepsNeed` check the new conditions for lack of space.
