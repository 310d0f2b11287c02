# An import that was repeated after the upgrade duplicated moved mail (backup-3)

**Found by** an independent tester (a model), in the area backup.

**How it showed.** 0.2.0 imported a Maildir and a Takeout mbox, and the user moved the messages. After the upgrade, a rerun
stored them again.

**Cause.** The fix of operator-6 changed the source ids, and nothing looked up the earlier ones.

**Fix.** The command line also sends the source id of 0.2.0, as `previous_source_id`. From feature level 3, the shard skips
the message if the email stored under that id is in a folder and has the same SHA-256. Without that comparison, the
mail that 0.2.0 skipped by mistake would be skipped again. The logged fields `ImportOptions.previous_fingerprint` and
`email_digest` are new.

**Cost.** One more hash of each imported email, and the shard reads the stored email if the earlier id matches. **Limit.** An
mbox message is still stored again if its source id differs between the releases, its user has moved it, and its state
fields have changed in the file since 0.2.0 imported it.

**Tests.** `BackupIT.importRecognizesMovedMailByTheSourceIdOfRelease02` failed without the fix; one of its emails was
enlarged to several chunks afterwards. `import_rerun_after_upgrade_duplicates_mail.py` now exits with 0.
