# space-1, space-2 and space-3: the retention budget and an operator's purges and deletions

**Found by** an independent tester (a model) in the area of low disks, large mailboxes and the retention budget. All three are in the
fixes of B8 and core-4. Each showed with a budget of 4 MiB and no fault.

## space-2: a large mailbox deletion discarded the shard's earlier history (a regression)

**Symptom.** After the deletion of a mailbox of 10 MB, another user's earlier expunge could not be undone. The discarded history took
a few KB, and the shard stayed as far over its budget as before.

**Cause.** `RetentionSchedule` assumed that the deleted mailbox's bytes were spread over all verbs. They are freed only when the horizon
passes the deletion, which it may not do for 24 hours. After that time, the same assumption took the horizon far beyond the deletion.

**Fix.** A deleted mailbox moves the horizon only once the horizon may pass its deletion, and no further than the deletion
(`findBudgetHorizonMs`). It still counts in the metric and the warning from the start.

## space-1: a purge that filled the budget could not be cancelled

**Symptom.** `undo run` refused the purge's listed rewind point as reclaimed, and the oldest possible point as later than the purge.

**Cause.** The horizon stopped at the shard's first verb of the operation. The rewind point is the coordinator's earlier time.

**Fix.** While a shard has an operation of the last 24 hours, the budget keeps all of those 24 hours. A fixed margin would fail when an
operation reaches a shard late, and the shard does not store the coordinator's time.

## space-3: a shard on which a purge removed nothing dropped its rewind point

**Symptom.** The cancellation of a cluster-wide purge was refused, because another shard was over its budget.

**Cause.** Only operations that had removed something on the shard limited its horizon.

**Fix.** Every operation that the shard has started limits it.

## Cost and limits

- A shard with a recent operation can exceed its budget by a day's removals, as documented. That now includes those before the operation,
  and every shard after a cluster-wide purge. The logged command is unchanged, so replicas of earlier releases agree.
- By the source, an operation on one mailbox reaches only that mailbox's shard. If another shard's budget has reclaimed the rewind
  point, the cancellation needs `--mailbox`. A shard also cannot protect an operation that it has not yet received.

## Tests

In `RetentionScheduleTest`, `deletedMailboxMovesTheHorizonOnlyToFreeItsOwnBytes` (space-2) and both cases of
`fullBudgetKeepsAnOperationsRewindPointForADay` (space-1 and space-3) failed without the fix. The scripts
`mailbox_deletion_discards_earlier_history`, `budget_passes_operation_rewind_point` and `other_shard_budget_blocks_cancellation` in
`bug-tests/history` now exit with 0.
