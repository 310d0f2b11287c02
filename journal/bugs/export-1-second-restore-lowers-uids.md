# A second restore lowered UIDs (export-1)

**Found by** an independent tester (a model), area backups.

**How it showed.** After a second restore of one backup, half of the folders gave new mail UIDs below the cached UIDNEXT.

**Cause.** The fix of manual-1 skipped a random count, which avoids equal UIDs but not lower ones.

**Fix.** The count is 2^20, plus 4 for each second since the time in `mailrewind-time`. A folder that used UIDs faster than that after the
first restore can still get lower ones. The [fix of export-9](export-9-newer-backup-lowers-uids.md) has replaced this one and its Java test.

**Test.** `BackupIT.laterRestoreSkipsMoreUids` failed without the fix.
`operator/second_restore_lowers_uids` passes.
