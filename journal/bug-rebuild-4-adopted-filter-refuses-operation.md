# An undo to an adopted filter cannot cancel a later operation (rebuild-4)

**Found** by an independent tester (a model), area recovery.

**How it showed.** `--to filter:1 --cancel-operation op1` is refused. The refusal names a time that works.

**Cause.** The filter counts as activated at its adoption.

**Open.** No fix was run. Using the filter's time of acceptance was rejected by reading: a shard that lacked the filter activates it only at the adoption,
so the undo would silently leave the operation in effect there. A fix needs each shard's time of activation.

**Tests.** `adopted_filter_refuses_later_operation.py` is expected to fail.
