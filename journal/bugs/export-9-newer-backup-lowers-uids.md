# Restoring a newer backup after an older one lowers UIDs (export-9)

**Found by** the second reader (a model) of the fix of export-1.

**How it shows.** An older backup is restored into a new cluster, then a newer one into another. New mail gets lower UIDs there, under the same UIDVALIDITY.

**Cause.** `Importer.chooseReservedUidNext` skipped a count that grew with each backup's own age. By reading, that count also reached its cap after four years, from
when two restores of one backup get the same UIDNEXT. For a backup without `mailrewind-time` that is December 2029.

It was also added to each backup's own UIDNEXT. So a backup from before a jump, such as a recovery's skip of up to 2^21, lowered UIDs too.

**Fix.** A restored folder's UIDNEXT is a function of the cluster's time alone: 2^26 plus 4 per second since the start of 2026. A folder whose exported UIDNEXT is
not 2^23 below that gets a new UIDVALIDITY, as do all from 2057, when it passes 4,000,000,000. `mailrewind-time` is gone.
Adding a count from a fixed date to the backup's UIDNEXT was rejected: the backup of a restored folder would get it twice, and an older backup then lowers UIDs again.

The same mistake was in UIDVALIDITY. If a mailbox's values are ahead of the clock, after a recovery or an import, each folder gets the previous value plus 1.
A folder that was created after the export, and again after the restore, thus had the same value twice. The import of such a value now skips 2^16 to 2^17 more.

**Tests.** `BackupIT.laterRestoreGivesHigherUidsWhicheverBackupItUses`, `backupOfARecentRestoreGetsANewUidValidityExceptInItsOwnMailbox` and
`restoreSkipsTheUidValiditiesThatFollowedTheExport` failed without the fix. `operator/restore_of_newer_backup_lowers_uids` exits with 0.
`BackupIT.randomChangesAndInterruptionsLeaveAnExactBackup` now also restores twice into a new mailbox, with interruptions, and checks the UIDs of all three.

**Cost.** Clients download a folder again if it is restored from a backup of a restore that is under 24 days old, or if its UIDs are above the function's value.

## What stays open (export-10)

A restored folder can outrun the function, by a burst or by a recovery's skip. If its cluster is then lost before the function has caught up, and a backup from before the first
restore is used, UIDs repeat or fall. `operator/restore_after_burst_reuses_uids` is an expected failure.

No import that keeps UIDVALIDITY can exclude that. Its only inputs are the backup and the time, which are the same whatever the lost cluster did, and that cluster can have used any UID
that the import chooses. A new UIDVALIDITY for every restore would, but breaks the promise that a restore keeps UIDs. A limit on a restored folder's UID rate would refuse mail and large moves.
