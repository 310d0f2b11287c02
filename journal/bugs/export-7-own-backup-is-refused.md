# An export refused the mailbox's own backup (export-7)

**Found by** an independent tester (a model), area backups.

**How it showed.** An earlier release had restored a deleted folder. After the upgrade, every export exited with 1.

**Cause.** The fix of ops-4 compared the email id of each UID, which such a restore changes.

**Fix.** It compares sizes and sampled bytes.

**Test.** `BackupIT.backupOfRelease02NeedsTheUidValidityButNotTheEmailIds(true)` failed without the fix.
`operator/export_refuses_backup_after_folder_restore` passes.
