# A restore from an interrupted export exited with 0 (manual-3)

**Found by** an independent tester (a model), area manual.

**How it showed.** The first export of 901 messages was killed. Its import stored one message and listed no failure.

**Cause.** The UID lists get their entries at the end of an export, so no file counted as missing.

**Fix.** An export writes `mailrewind-source` first and `subscriptions` last. An import lists a directory with only the former as a failure.
An interrupted later export leaves the previous one complete. An interrupted export of release 0.2.0 has neither file, which was export-4.

**Test.** `BackupIT.importReportsAnUnfinishedFirstExport` failed without the fix. `operator/restore_accepts_unfinished_export` passes.
