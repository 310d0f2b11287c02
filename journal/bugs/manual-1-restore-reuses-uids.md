# A restore or an unfinished import gave known UIDs to other mail (manual-1)

**Found by** an independent tester (a model), area manual.

**How it showed.** After a restore into a new cluster, new mail got the UIDs of the mail that had followed the export, under the same UIDVALIDITY.
An earlier lead had the same effect: after an import had stopped at the quota, the next email took a UID of the source.

**Cause.** The folder took the source's UIDVALIDITY at once, but its UIDNEXT only at the end, and a backup's UIDNEXT is out of date.

**Fix.** With the UIDVALIDITY, the folder stores `reservedUidNext` (feature level 3). Only imported messages get lower UIDs, and the
end of the import skips the rest. For an export it lies at least 2^20 above the backup's UIDNEXT; a random count caused export-1.
Raising UIDNEXT at the quota was rejected: it brings back spool-2, and misses an interrupted import.

**Test.** `BackupIT.restoreSkipsTheUidsThatFollowedTheExport` and `newMailAfterAnUnfinishedImportGetsNoUidOfTheSource` failed without the fix.
`operator/restore_into_new_cluster_reuses_uids` passes.

**Cost.** If a newer export is imported into the same mailbox later, its additional messages get new UIDs.
