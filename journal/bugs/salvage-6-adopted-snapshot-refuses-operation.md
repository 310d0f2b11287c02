# An undo to an adopted snapshot could not cancel a later operation (salvage-6)

**Found** by an independent tester (a model), area recovery.

**How it showed.** The refusal said that the operation precedes the rewind point. `snapshot list` also showed too early a time.

**Cause.** The snapshot counted as completed at its adoption. Its listed time was that of the preceding verb.

**Fix.** A shard reports the later of the snapshot's acceptance and its preceding verb. The coordinator keeps the latest time of any shard,
and compares operations with that. An operation that preceded the snapshot on one shard is therefore still refused.

An adopted filter still counts from its adoption. A shard that lacked it activates it only then, so `--to filter:N` could not cancel an earlier
operation there. The refusal names a time that works.

**Tests.** `CommandsTest.adoptedSnapshotHasTheLatestTimeOfAnyShard` failed with the fix disabled. `adopted_snapshot_refuses_later_operation.py` passes.
