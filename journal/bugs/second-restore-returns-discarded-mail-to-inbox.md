# A second restore returned discarded phishing to INBOX

**Found by** an independent tester (a model), before release 0.5.0.

**How it showed.** A listed email was deleted, restored and deleted again, and a repair then discarded it. The next restore put it into INBOX instead of Junk.

**Cause.** `RemovalHistory` took each message with a later position than its email's for the user's own copy.

**Fix.** A message of a `Restore` counts as placed by the user only if a client had moved or copied its email before.

**Cost.** One id for each restored message, and each transferred email, that precedes a cutover.

**Tests.** `RestoreSelectionTest.discardAppliesToMailThatWasRestoredAndDeletedAgain`; `history/second_restore_returns_discarded_mail_to_inbox`.
