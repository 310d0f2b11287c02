# oversized and omitted-shard: history expired before it was repaired

**Found by** a model that read the project's records, and shown on a cluster by an independent tester (a model).

## oversized

**Symptom.** `undo run` skipped a mailbox that was too large for the heap. By the time the operator had raised the heap, the rewind point was
refused, and the mailbox's discarded mail was gone. `--skip` had the same effect.

**Cause.** A committed undo pinned only its own span, until that left the window.

**Fix.** The commit holds each skipped mailbox's history (`HeldHistory`), and only [that mailbox's](../design/mailbox-horizons.md). A later undo
releases it only if it includes the mailbox and reverts the first, or has at least its range and its kinds of repair. Releasing it at any later
undo was rejected: a routine cancellation would have silently ended the hold. `undo release` ends it otherwise, and `cluster status` warns meanwhile.

**Cost.** A skipped mailbox's deleted mail is not erased until then.

**Tests.** `MailboxHorizonTest`, `UndoRetentionIT.skippedMailboxesStayRepairableUntilTheyAreReleased`, `history/skipped_mailbox_loses_discarded_mail.py`.

## omitted-shard

**Symptom.** A shard that an undo with `--allow-unavailable` had omitted returned while the coordinator had no quorum, and reclaimed the rewind point.

**Cause.** Only the coordinator's directive pins history, and a shard took its silence for the absence of undos.

**Fix.** A shard's horizon advances only within 5 s of a heartbeat that the coordinator's leader has answered, and that answer lists the open undos
that may have omitted shards. A shard that lacks one of those waits for it. Waiting only once, when a leader starts, was rejected: a shard that is cut off from the coordinator keeps its leader.

**Cost.** Nothing expires while the coordinator is unreachable, even above the budget. The retention clock makes up for that at its next step.

**Tests.** `RetentionScheduleTest.nothingExpiresWhileAnUndoMayAwaitTheShard`, `AwaitedShardsTest`,
`CoordinatorTest.heartbeatNamesTheShardsThatAnUndoMayOmit`, `history/omitted_shard_reclaims_rewind_point.py`.
