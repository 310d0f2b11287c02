# An export overwrote another server's UID lists (manual-4)

**Found by** an independent tester (a model), area manual.

**How it showed.** An export into a Dovecot Maildir exited with 0, replaced its control files and left two files for each message.

**Cause.** `MaildirExporter.claimDirectory` accepted any directory without `mailrewind-source`.

**Fix.** Such a directory is refused if it holds a mail file that no export has named.

**Test.** `BackupIT.exportRefusesTheMaildirOfAnotherServer` failed without the fix. `operator/export_overwrites_foreign_maildir` passes.
