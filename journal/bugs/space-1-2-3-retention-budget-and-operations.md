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

## space-1, for an operation on one mailbox

**Symptom.** The command that `mailbox delete` prints to revert it was refused 72 s later, because another shard was over its budget.

**Cause.** Such an operation reaches only its mailbox's shard, but an undo without a scope needs every shard's history.

**Fix.** If the rewind point is refused, and the repair only cancels such operations, `undo run` takes their mailboxes as its scope
(`UndoRoutes.findImpliedScope`). The repair changes no other mailbox, so the result is the same. Adding `--mailbox` to the printed command
would have left the console and the manual's example refused. An unscoped `undo rewind` stays refused, as documented, because any repair
can follow it. Its error names `--mailbox`.

**Test.** `history/other_shard_blocks_mailbox_restoration.py` exited with 1 before the fix and exits with 0 now. It takes 80 s, so CI does not run it.

## Cost and limits

- A shard with a recent operation can exceed its budget by a day's removals, as documented. That now includes those before the operation,
  and every shard after a cluster-wide purge. The logged command is unchanged, so replicas of earlier releases agree.
- A shard cannot protect an operation that it has not yet received.

## Tests

In `RetentionScheduleTest`, `deletedMailboxMovesTheHorizonOnlyToFreeItsOwnBytes` (space-2) and both cases of
`fullBudgetKeepsAnOperationsRewindPointForADay` (space-1 and space-3) failed without the fix. The scripts
`mailbox_deletion_discards_earlier_history`, `budget_passes_operation_rewind_point` and `other_shard_budget_blocks_cancellation` in
`bug-tests/history` now exit with 0.
