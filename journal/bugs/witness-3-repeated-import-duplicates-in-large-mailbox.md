# witness-3: A repeated import duplicated an email in a mailbox with over 200,000 messages

Found by an independent tester (a model). An email with two copies and no message in its first folder was imported again.

- **Cause:** since c95e74ca, an import skips an email only if it finds a message of it. The apply thread's scan ends after 200,000 rows.
- **First fix:** this scan reads the smallest folders first. That still missed copies that were all in very large folders.
- **Fix:** the leader searches the whole mailbox before it logs the command, and the entry carries the message's id. The apply thread checks that message, and scans only if it has changed since.
- **Rejected:** skipping an email by its message count can lose it: all copies may have `\Deleted`, and without a message the import cannot
  log that it relies on an earlier, cancellable one. An index from emails to messages would cost every copy a row.
- **Cost:** one more read per imported message, and a scan on the leader for each repeated email that has several copies and has lost its first message.
- **Test:** `FamilyLinksTest.repeatedImportFindsCopiesBesideAFolderAboveTheScanLimit`.
