# A restore into a new cluster reuses EMAILIDs (export-2)

**Found by** an independent tester (a model), area backups.

**How it showed.** After the restore, EMAILIDs that a client had cached named other emails.

**Cause.** An email id is a position in its shard, and a new cluster counts positions from the start.

**Fix.** **Open; no fix has been tried.** Two designs were considered:

- The import skips the shard's positions past the backup's ids. Mail that arrives before the import has already reused some.
- The EMAILIDs of a new cluster include its installation id. That is complete, but changes the id in IMAP, SMTP replies, notices,
  the admin API and exported file names, and upgraded clusters must keep their ids.

**Test.** `operator/restore_into_new_cluster_reuses_email_ids` is an expected failure.
