# tools-3, tools-4: a restore repeated a purge, and missed a mailbox's other spelling

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `--at` an operation's rewind point, the restored cluster purged the mail again. | A restore included that millisecond, and the coordinator finished the pending operation. | The millisecond is excluded, as for an undo. A purge or deletion that is pending at any instant ends with an error, and the command lists it. |
| `--mailbox` with `xn--` found no mailbox. | Only the given spelling's shard was downloaded. | The shard of each spelling is tried. |

**Cost.** An operator repeats a purge that should have continued. Another spelling can cost a further download.

**Tests.** `CoordinatorStateMachineTest.backupRestoreStopsTheOperationsThatRemoveMail`, `GroupUploaderTest.commandOfTheRestoredMillisecondIsExcluded`,
`ClusterBackupIT.clusterUnderLoadAndFaultsReturnsFromS3`, and the scripts of both ids.
