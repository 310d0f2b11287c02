# A restore reused UIDs if the backup had a folder under two names (backup-4)

**Found by** an independent tester (a model), in the area backup.

**How it showed.** 0.2.0 exported Work, which then got another email, was renamed to Old and was exported again. The restore
recreated Work with its UIDVALIDITY and the lower UIDNEXT, so UID 2 named a second email.

**Cause.** The check for a rename ignored Old, because the source had it with the same UIDVALIDITY. That exception serves
a resumed import from a server that gives several folders one value.

**Fix.** The exception no longer applies to a source that has exported files, or no files. A folder that the destination
already has with the source's UIDVALIDITY still keeps it.

**Cost.** If an exported mailbox has several folders with one UIDVALIDITY and its restore is interrupted, the rerun gives
the remaining ones a new value, with a warning.

**Tests.** `BackupIT.backupWithARenamedFolderUnderBothNamesDoesNotReuseUids` failed without the fix.
`restore_of_earlier_backup_reuses_uids.py` now exits with 0.
