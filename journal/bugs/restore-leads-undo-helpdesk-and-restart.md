# Four leads on restores and upgrades

**Found by** independent testers (models), before the release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An undo that 0.4.0 had replayed committed after a `backup restore`, under the old rules and without a new replay. | The restore replaces the topology, so the feature level rose without the log entry that invalidates a replay. | `moveToCluster` does what that entry does if the levels differ. | `CommandsTest.restoredReplayStaysValidOnlyAtItsFeatureLevel` |
| During an upgrade, a helpdesk's `mailbox restore` could be retried on a node of 0.4.0. | The token could not read the feature level, so the command skipped its check (restart-1). | `GET /identity` has the level, and a node that omits it counts as not upgraded. | `CommandLineTest.helpdeskRestoreWaitsForTheUpgrade`, which replaces `helpdeskRestoresWithoutReadingTheFeatureLevel` |
| An interrupted `backup restore --mailbox` could not be repeated into its directory. | The directory had to be empty, to protect a newer export. | The export's lock file has the restore's options until it succeeds, or another export begins. The same options are accepted again; their instant can only be the same or later. | `CommandLineTest.interruptedRestoreOfAMailboxContinuesOnlyIfItWasTheLastWriter` |
| `cluster restart` of a 0.3.0 cluster with one storage node waited for a healthy cluster, and served no mail meanwhile. | The upgraded node refuses the old front-end, so the cluster was unhealthy until the restart that waited for it. | A front-end that a serving cluster counts as down is restarted at once. | `operator/rolling_upgrade_of_old_cluster_is_refused --scenario single`. No Java test, since it needs a cluster of 0.3.0. |

**Cost.** One more request before a helpdesk's restore, and one more `fsync` per export.
