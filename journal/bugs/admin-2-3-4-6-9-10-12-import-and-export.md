# Imports and exports that exited with 0 after losing or changing mail (admin-2, -3, -4, -6, -9, -10, -12)

**Found by** an independent tester (a model), area operator's tools. Release 0.2.0 has them too.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| admin-2 | Dates of a Dovecot mbox shifted by the server's offset | A separator without a zone was read as UTC, and unknown formats were ignored | The importing process's zone applies. Short offsets, `MET DST`, RFC 5322 and ISO dates are read, and another date is listed |
| admin-3 | An import stopped at the quota, and no run listed a changed date | The refusal ended the run and dropped its list; only the storing run listed a loss | The email is listed and the run continues. A later run warns of the loss again, with status 0 |
| admin-4 | An email that moved on the old server during the listing was omitted | Each directory was listed once | The Maildir is listed until two listings agree; after ten the status is 1 |
| admin-6 | Deleted mail of a 0.2.0 backup returned to an earlier folder | That release did not record an email's last file, and kept a renamed folder's UID list | The file with the latest change time wins, and an export ignores a removed folder's list that is older than INBOX's |
| admin-9 | A backup with a missing file restored without a word | Only files were listed | An exported name in the UID list without a file is listed |
| admin-10 | After a cluster was created again, an export kept other emails' bytes | A file's name holds an `EMAILID`, which another installation or shard repeats | `mailrewind-source` names the mailbox and the installation, and an export of another is refused |
| admin-12 | A restore duplicated mail that a client had moved by `APPEND` | Another folder matched only by `EMAILID` | An exported file also matches by bytes and date |

The tester also saw these once, and they are fixed: flags after `;2,` or `!2,` in copies from Windows, Thunderbird's forwarded bit,
a subscription to `V/2`, an empty `metrics_only:` that gave a token all rights, and one secret under two roles.

**Limits.** [A copy of a 0.2.0 backup](admin-6-copied-backup.md) has new change times. A directory without
`mailrewind-source` is adopted by its next export.

**Tests.** The new cases of `SourceReadersTest`, `BackupIT`, `ConfigurationTest` and `CredentialsTest` failed without the fixes. The
seven scripts exit with 0. That of admin-10 now also accepts the refusal.
