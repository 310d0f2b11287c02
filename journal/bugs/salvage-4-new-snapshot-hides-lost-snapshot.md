# A new snapshot hid a lost one from a recovered coordinator (salvage-4)

**Found** by an independent tester (a model), area recovery.

**How it showed.** The coordinator accepted a lost snapshot's name again. The shard kept the old position, so an undo to it discarded earlier mail.

**Cause.** A shard reported no snapshot older than the oldest that the coordinator named, and that could be one from after the recovery.

**Fix.** The report has no such bound. The name can also be reused before the shard returns, so a request now carries its time and
replaces an earlier snapshot of its name. A retry has the same time and changes nothing.

**Tests.** In `ForcedRecoveryTest`, `snapshotOlderThanAllKnownOnesIsReported` and `reusedSnapshotNameGetsANewPositionButARetryDoesNot`
failed with the fix disabled. `new_snapshot_hides_lost_snapshot.py` passes.
