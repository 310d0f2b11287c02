# An undo to an adopted filter cannot cancel a later operation (rebuild-4)

**Found** by an independent tester (a model), area recovery.

**How it showed.** `--to filter:1 --cancel-operation op1` is refused. The refusal names a time that works.

**Cause.** The filter counts as activated at its adoption.

**Fix.** An adopted filter has its time of acceptance, and the coordinator compares an adopted operation with that. This alone would be wrong:
a shard that lacked the filter activates it only at the adoption, so the undo would silently leave the operation in effect there. Each shard
therefore compares the two positions, and refuses the undo if the operation is first.

`--revert` had the same refusal. It needs no such check, because a commit's directive activates the filter. Its test also showed that an adopted
commit counted as no earlier than its adoption, so a rewind point after it was accepted. It now has its own time.

**Tests.** `CommandsTest.adoptedFilterPrecedesTheOperationsAndCommitsAfterItsAcceptance` and
`ForcedRecoveryTest.adoptedOperationIsCancelledOnlyIfItFollowsTheRewindPoint` failed without the fix. `adopted_filter_refuses_later_operation.py` passes.
