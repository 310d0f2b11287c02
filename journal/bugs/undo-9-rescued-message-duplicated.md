# undo-9: a rescued message ended twice in INBOX

- **Found by:** an independent tester (a model), area `undo`.
- **Symptom:** the user moved misfiled mail from Junk to INBOX, and the repair was `fileinto :copy "Archive"`. INBOX had two messages, and
  Archive none.
- **Cause:** the live message's ordinal went to the verdict's first target, the side copy, which the user's move then took to INBOX.
- **Fix (rules version 3):** INBOX takes the lowest free ordinal, so the user's flags and deletions concern that message too. That alone
  would duplicate mail that the user moved to Archive. So a displaced message that is moved or copied to the folder of a *spare* message,
  one that only the repair created and no verb has named, first trades folders with it.
- **Limit:** a `Cutover` ends the marks of the spare messages that the live mailbox has, because a replay that starts after it could not know them.
  The two messages trade folders, but not the flags that their targets gave them.
- **Tests:** `RuleDetailsTest.rescuedMessageDoesNotJoinASecondOneOfItsEmail` (two of its four cases failed without the fix; the others guard
  against the first half alone) and `flagsOfAMisfiledMessageGoToInboxAndNotToASideCopy`, which failed too.
  `rescued_message_duplicated_in_inbox.py` exits with 0.
