# A salvage or a discard dropped readable mail

**Found by** models that read `Salvage` and `ReplicaStorage`. The cases were shown in Java tests, the full disks by injected errors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A body became a placeholder although the log had it. | The fallback's replay ignored every error, also a full disk. | A lack of space or file descriptors fails the salvage before any row is replaced. |
| After such a failure the replica reported no entries, so a repeated recovery would choose one with fewer. | Every failure marked it as unusable. | A shortage does not. |
| A discarded replica kept none of the mail in its checkpoint. | Only `DiskFullException` stopped the discard, and neither an install nor a salvage throws that. | Any shortage stops it, and it is repeated. |
| A discarded replica with a truncated segment did not keep that email. | Only a survivor replayed its log. | Both do, if the damage shows when the files are opened. |
| Each retry left another directory in `shards/kept/`. | Its name has the time. | A retry reuses the directory that links exactly the same data files. |

Deleting a failed attempt's directory was rejected: if that replica is then discarded, the directory is its last copy.

**Tests.** These failed with the fixes disabled: `SalvageTest.shortageInTheFallbackDropsNoValue`,
`MultipleFaultTest.survivorStillReportsItsEntriesAfterASalvageWithoutSpace` and `discardedReplicaKeepsItsCheckpointAndLogOnceItHasSpace`,
`ReplicatedShardTest.discardedReplicaTakesATruncatedBodyFromItsLog`, and `KeptDataTest.retryReusesItsDirectoryOnlyForTheSameFiles`.

**No bug:** the rebuild of a `MANIFEST` with the blob files of format 1. `unopenable_database_fails_recovery.py --scenario manifest` was run once on a cluster
that 0.1.0 had written, with 5 blob files. All 20 emails (57 MB) kept their bytes. `SalvageTest.rebuiltManifestLosesOnlyTheValueOfADamagedBlobFile` adds a missing and an emptied blob file.
