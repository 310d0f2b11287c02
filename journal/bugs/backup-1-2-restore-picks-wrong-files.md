# A restore picked the wrong files of deleted mail (backup-1, backup-2)

**Found by** an independent tester (a model), in the area backup.

**How it showed.** An imported email was in two folders, both were deleted, and an export followed. The restore returned
only one, with status 0. An email that was restored, moved, flagged and deleted again returned to its first folder, unflagged.

**Cause.** Of the deleted files with equal bytes and date, the import restored those with the email id of the first one.
An import or APPEND gives each copy its own id, and nothing recorded which files were the newest.

**Fix.** An export drops a file from `mailrewind-deleted` once a current file has its bytes and date. The files that remain
are the last copies, and an import restores them all. Each stored copy stands for one file, so an interrupted restore
also resumes with the other copies.

**Cost.** An export reads the deleted and current files that share a date and a size. **Limit.** If a user deletes one of two
copies and an export follows, an import still does not restore that copy, as the manual says.

**Tests.** `BackupIT`: `restoreReturnsEachAppendedCopy`, `secondRestoreUsesTheNewestFile`. They failed without the fix.
`restore_omits_imported_copies.py` and `second_restore_uses_oldest_file.py` now exit with 0.
