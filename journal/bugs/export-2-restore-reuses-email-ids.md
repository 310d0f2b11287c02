# A restore into a new cluster reuses EMAILIDs (export-2)

**Found by** an independent tester (a model), area backups.

**How it showed.** After the restore, EMAILIDs that a client had cached named other emails.

**Cause.** An email id is a position in its shard, and a new cluster counts positions from the start. Folder ids, and so MAILBOXIDs, had the same fault.
A mailbox that is deleted and created again in one cluster did not: positions belong to the shard, and the head keeps the next folder id.

**Fix.** From feature level 3, each log entry has a salt, which is random for each leadership. The shard keeps the range of positions of each salt.
An EMAILID is the position and that salt, in IMAP, SMTP replies, notices, the admin API and exported names. A MAILBOXID includes the salt at its mailbox's creation.
Rows and verbs still hold only positions, and earlier emails and mailboxes keep their ids. In such a mailbox, a folder that takes an imported UIDVALIDITY adds that to its MAILBOXID.

| Rejected design | Reason |
| --- | --- |
| The import skips positions past the backup's ids | Mail that arrives before the import has already reused some. |
| A new shard starts at a random position | Positions have 40 bits, so the ranges of two shards with 10^9 verbs overlap in about 1 of 500 cases. |
| A value per installation or per mailbox | It misses W9, and an import into a mailbox from before the upgrade. |

**Tests.** `BackupIT.restoreIntoANewClusterReusesNoObjectId` and `ProposerTest.eachLeadershipHasItsOwnIdSaltFromLevel3` failed with the salt disabled.
`IdSaltTest` and `BackupIT.everyInterfaceShowsTheSameObjectIds` check that an id is stable.
`operator/restore_into_new_cluster_reuses_email_ids` and `recovery/uncommitted_entry_reuses_email_id` exit with 0.

**Cost.** Up to 7 bytes per log entry, one permanent row per leadership with a verb, and one seek when a listing passes from one salt's range to another's.
The speed was not measured. Two salts are equal in 1 of 2^31 cases.

**What stays.** A restored email gets a new EMAILID although it keeps its UID, whereas RFC 8474 requires the same. A client then downloads it again.
A mailbox from before level 3 can still give a folder that its user creates a MAILBOXID of another such mailbox.
