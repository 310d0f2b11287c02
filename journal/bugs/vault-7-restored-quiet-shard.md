# vault-7: a backup of a quiet shard restored to replicas that never served

**Found by** an independent tester (a model). Every replica reported "holds entries up to 4 instead of 5", although `backup verify` had passed.

**Cause.** A checkpoint that follows an election ends with the leader's own entry, which no state applies. The seed recorded that index as the
last command's.

**Fix.** The seed records the state's applied index. It is then verified and installed once, so a seed that would not load fails the restore
before any node has a topology. The backups were right, so those of 0.4.0 restore too.

**The same kind.** A power failure just after the first node had adopted the topology made the others delete their replicas, and the restore could
not be repeated. The marker now holds the restore's installation id, and the replicas are deleted only under another topology.

**Cost.** A restore reads each checkpoint once more from the local disk.

**Tests.** `BackupSupportTest`, `UnfinishedRestoreTest`, `ClusterBackupIT.restoreOutlastsARestartedNodeAndADamagedCheckpoint`,
`history/restore_of_quiet_shard_never_serves`, `history/power_failure_ends_backup_restore`.
