# A purge's dry run counted mail that returns instead (model-5)

- **Found by:** an independent tester (a model), area undo rules.
- **Symptom:** the dry run said that it would remove 2 messages. The purge removed none, and moved both to their return folder.
- **Cause:** `PurgeQuery.countPage` counted the selected messages, and ignored pending returns.
- **Fix:** the count omits one message of each group that has a pending return and no remaining message outside the purge. The purge itself is unchanged.
- **Rejected:** judging each page alone. A dry run removes no earlier page, so a group that spans pages would always seem to remain.
- **Limit,** by reading the code: the purge judges page by page, so the count can be off by one for a group that spans pages and whose messages differ in their pending returns.
- **Tests:** three of the four cases of `ReturnFoldersTest.purgePreviewOmitsReturningMail` failed without the fix. `undo/dry_run_counts_returning_mail` exits with 0.
