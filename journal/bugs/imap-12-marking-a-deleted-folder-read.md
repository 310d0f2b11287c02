# Marking a deleted folder read closed the connection (imap-12)

**Found by** an independent tester (a model), area imap.

**How it showed.** `STORE 1:* +FLAGS \Seen` of 2,048 messages got BYE after another session had deleted the folder.

**Cause.** `confirm_seen` succeeds for a missing folder and counted as a write, so the refusal that followed became BYE.

**Fix.** It counts only if it has logged a verb.

**Test.** `PagedWriteTest.markingADeletedFolderReadIsRefused`, which failed without the fix.
`bug-tests/imap/marking_deleted_folder_read_closes_connection.py` exits with 0 after the fix.
