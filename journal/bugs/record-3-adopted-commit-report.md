# An adopted commit had the report of a replaced repair (record-3)

**Found by** an independent tester (a model), area core.

**How it showed.** `undo report` showed a removal instead of a move, or no changes.

**Cause.** The adoption kept the coordinator's outdated summary.

**Fix.** Each shard stores a commit's totals, rescan counts and skipped mailboxes, and the repeated commit collects them. The skips of
all shards are merged, because a shard that finished early knows none of the later ones.

**Limit.** Below feature level 3 the next step overwrites a commit's totals, so they no longer exist. The undo's `error` names those shards.

**Tests.** `ForcedRecoveryTest.repeatedCommitReturnsItsTotalsAfterAVerification`, `RescanTest.repeatedCommitReturnsItsCountsAfterAVerification`,
`CommandsTest.secondShardAddsItsSkipsAndItsOpenUndo` and `UndoTaskTest.resultNamesAShardWithoutTotals` fail without the fix.
`adopted_undo_reports_replaced_repair.py` passes.
