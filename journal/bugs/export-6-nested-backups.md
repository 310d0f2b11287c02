# A backup included another mailbox's (export-6)

**Found by** an independent tester (a model), area backups.

**How it showed.** After exports into `backup/ann` and `backup`, a restore of the second had a folder `ann` with the first user's mail.

**Cause.** Neither command looked for a nested backup.

**Fix.** An export refuses a new directory that holds another Maildir, and an import one that holds another `mailrewind-source`.

**Test.** `BackupIT.backupsDoNotNest` failed without the fix.
`operator/export_accepts_parent_of_other_backups` passes.
