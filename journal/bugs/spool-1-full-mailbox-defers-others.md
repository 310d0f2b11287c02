# spool-1: over SMTP, a nearly full mailbox kept an email's other recipients deferred

- **Found by:** an independent tester (a model), area `spool`, with real Postfix. It was a regression from the fix of B5.
- **Symptom:** with another email for the full mailbox in the queue, each of 7 attempts ended without a reply, although the other recipient had the email.
- **Cause:** the deferral that lets the retry finish was used up by the first `RCPT` of that sender, which was the other email's.
- **Fix:** a deferral lasts until the same email has had its 250, or for 2 hours. It applies only to transactions with the same declared size.
- **Cost:** a sender that declares no size has its other mail to that mailbox deferred meanwhile.
- **Test:** `DeliveryFailureTest.quotaRefusalAfterTheDataDefersOnlyItsMailbox`, whose new steps failed without the fix.
  `full_mailbox_defers_other_recipients.py` exits with 0.
