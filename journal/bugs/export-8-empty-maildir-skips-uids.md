# The import of an empty Maildir skipped UIDs (export-8)

**Found by** an independent tester (a model), area backups.

**How it showed.** A later import of that Maildir could not keep its UIDs.

**Cause.** The fix of manual-1 took every empty source for an export.

**Fix.** An empty source counts as one only with `mailrewind-source`, or with the layout of an earlier release's export.

**Test.** `BackupIT.importOfAnEmptyMaildirSkipsNoUids` failed without the fix.
`operator/import_of_empty_maildir_skips_uids` passes.
