# Moving the backup to another store

**Found by** an independent tester (a model), from the code, and reproduced on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a move to a copy of the store, `backup create` succeeded, and a restore failed on a missing log batch. `backup init` did not help. | The copy was taken while the cluster ran, and read `log/` before `runs/`. The leader resumed a run whose log had a hole. | A run is resumed only if the store has its last log batch. Otherwise a new run begins, with a checkpoint. |
| After `backup init` on a running node, the new store had log batches, with mail, that were never pruned. | The leader uploaded them under its earlier run, and only then found that the store lacked the run. Pruning follows the runs. | The run is also checked before the batches are uploaded. |

Listing the run's whole log at every change of leader was rejected: it has up to 28,800 objects per day, and a copy lacks only the end.

Tests: `GroupUploaderTest.runWhoseLatestLogIsMissingIsNotResumed` and `newStoreGetsNoLogOfARunThatItLacks`.
