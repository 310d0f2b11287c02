# An unfinished backup without a source file was accepted (export-4)

**Found by** an independent tester (a model), area backups.

**How it showed.** The import of a killed export of release 0.1.0, or of a truncated archive, exited with 0.

**Cause.** The fix of manual-3 needed `mailrewind-source`.

**Fix.** Exported file names identify a backup too. It is incomplete without `subscriptions`, a UID list or, beside a source file, the folder list.

**Test.** `BackupIT.importReportsAnUnfinishedExportOfRelease02` failed without the fix.
`operator/restore_accepts_unfinished_backup_without_source_file` passes.

**A regression.** The mail that a discarded replica keeps has exported names and no control files, so its import exited with 1 in
`recovery/kept_mail_differs_from_lost_mail`. The file `mailrewind-kept` now marks such a Maildir.
