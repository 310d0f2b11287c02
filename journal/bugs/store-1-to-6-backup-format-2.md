# store-1 to store-6: the first version of backup format 2

**Found by** an independent tester (a model), before the release.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| store-1 | A run that was missing with its manifests was deleted when it returned. | With no earlier run listed, all earlier runs counted as expired, and their blocks as unused. | Only a checkpoint before the cutoff expires what precedes it. Only blocks up to its generation are deleted. |
| store-2 | Versions that returned hid instants that had been confirmed since. | A leader that resumed in its own term counted again from the listed versions. | The sequence never falls within a term. |
| store-3 | No checkpoint was uploaded while the store refused deletions. | Old versions were deleted in the log's task. | The maintenance task deletes them. |
| store-4 | The status claimed instants that need a lost log batch. | Nothing recorded the hole. | The next run records where the previous one is intact. |
| store-5 | With listings 4 s late, the audit abandoned every run. | It expected the latest writes in a listing. | It checks the log up to its previous pass, and reads a block that is not listed. |

**Cost.** A run before a gap stays until the next run's first checkpoint has passed the retention, and the blocks of failed uploads stay for the retention.

**store-6.** Below feature level 5 the run is still overwritten, because a leader of release 0.4.0 knows no other name, and a late write hid the latest
instants from `--at`. A leader now writes each version to `upgrade-runs/` first, so within a term that version is never older than the overwritten object.
Raising `complete_ms` from the log batches was rejected: a group without writes has none. What a leader of 0.4.0 has confirmed is still exposed to a late write.
It costs a PUT and a DELETE every 3 s during the upgrade, and a listing for each reader until that run expires (`PrunerTest.lateWriteDuringAnUpgradeHidesNoInstant`).

**Tests.** `LostObjectTest`, `PrunerTest.storeThatRefusesDeletionsKeepsItsUploads`, and the scripts `history/store_*`.
