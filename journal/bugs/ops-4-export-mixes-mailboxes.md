# An export accepted another mailbox's directory (ops-4)

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** On a cluster without an installation id, two mailboxes were exported into one directory, and a restore gave one user the
other's mail. Any mailbox could likewise claim a backup of release 0.2.0.

**Cause.** `MaildirExporter.claimDirectory` checked nothing without an installation id, and adopted a directory without `mailrewind-source`.

**Fix.** The mailbox's name is always written. `BackupComparison` compares a backup that names no installation with the mailbox:
its UID lists, and the bytes of up to 16 emails. That costs one more listing of the mailbox.

**Test.** `BackupIT.exportWithoutAnInstallationIdRefusesTheDirectoryOfAnotherMailbox` and `exportRefusesAnotherMailboxsBackupOfRelease02`
failed without the fix. `operator/export_after_upgrade_mixes_mailboxes` passes.

**Limit.** A mailbox with the same UIDVALIDITY that has used and removed all the UIDs of a 0.2.0 backup looks like its owner after
deleting that mail. Requiring a shared email would refuse that owner, whose backup then holds the only copies.
