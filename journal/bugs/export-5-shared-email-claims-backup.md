# One shared email let a mailbox claim another's backup (export-5)

**Found by** an independent tester (a model), area backups.

**How it showed.** Two mailboxes had the same welcome email with the same id. The second was exported into the first one's backup of release 0.1.0.

**Cause.** `BackupComparison` accepted an equal email although the UIDVALIDITY of INBOX differed.

**Fix.** That difference is a mismatch.

**Test.** `BackupIT.backupOfRelease02NeedsTheUidValidityButNotTheEmailIds(false)` failed without the fix.
`operator/export_mixes_mailboxes_with_shared_email` passes.
