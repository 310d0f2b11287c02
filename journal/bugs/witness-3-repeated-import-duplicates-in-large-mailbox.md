# witness-3: A repeated import duplicated an email in a mailbox with over 200,000 messages

Found by an independent tester (a model). An email with two copies and no message in its first folder was imported again.

- **Cause:** since c95e74ca, an import skips an email only if it finds a message of it. The scan ends after 200,000 rows, and one large
  folder used them all.
- **Fix:** this scan reads the smallest folders first. Other scans keep their order, which existing log entries depend on.
- **Remains:** the email is still stored again if the scan reaches none of its copies, as when all are in very large folders.
- **Rejected:** skipping an email by its message count can lose it: all copies may have `\Deleted`, and without a message the import cannot
  log that it relies on an earlier, cancellable one. An unbounded scan would block the apply thread. A full fix needs an index from emails
  to messages.
- **Test:** `FamilyLinksTest.repeatedImportFindsCopiesBesideAFolderAboveTheScanLimit`.
