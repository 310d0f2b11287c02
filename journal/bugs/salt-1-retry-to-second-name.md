# A retry to a full mailbox's second name gets 452 (salt-1)

- **Found by:** an independent tester (a model), area ids and protocols.
- **Symptom:** an email for `ann` and `ann+work` fills the mailbox. Its retry gets 452 for the second name, so the sender bounces a stored email.
- **Cause:** the delivery logs only the first name, and `RecentDeliveries` compared the recipient.
- **Fix:** `CheckRecipient` carries the sender, and the match ignores the recipient.
- **Test:** `DeliveryTest.fullMailboxAcceptsTheRecipientOfAPossibleRepeat` now checks an alias, and failed without the fix. `delivery/retry_to_second_name_is_refused` passes.
