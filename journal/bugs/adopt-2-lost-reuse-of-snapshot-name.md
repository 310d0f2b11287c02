# A shard that lost the reuse of a snapshot name kept the earlier snapshot (adopt-2)

**Found by** a model that read the fix of salvage-4.

**How it showed.** An undo to that name also changed the mail between the two snapshots. Only the test reproduces it: it takes a recovery of
the coordinator, a reuse of the name before the shard's report, and then a recovery of the shard.

**Cause.** A catch-up added only the names that the shard lacked.

**Fix.** The catch-up marks the snapshots that a recovered coordinator created, and each replaces one that was accepted earlier. Replacing
by time alone would move adopted snapshots, and those of an earlier release, whose times differ from the shard's.

**Test.** `ForcedRecoveryTest.catchUpRepeatsOnlyTheLostReuseOfASnapshotName` failed with the fix disabled.
