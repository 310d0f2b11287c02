# B5: deliveries exceeded the quota

- **Found by:** the developers' reviews. An independent tester (a model), area `imap`, showed it.
- **Symptom:** a mailbox with a quota of 10 KiB accepted 1 MB from a sender that declared no `SIZE`.
- **Cause:** only `RCPT` checked the quota. That also missed a wrong `SIZE`, concurrent deliveries, a verdict with several folders, and the
  reservations of running `COPY` commands.
- **Fix:** from feature level 3 the shard checks the quota when it applies a delivery that is no repeat, and the sender gets 452.
- **Several recipients:** SMTP has one reply for all. A 452 would let one full mailbox block the others until the email bounces. So the others get their
  copies, the connection closes as for any partial outcome, and the front-end defers the full mailboxes at that sender's `RCPT`s with the same declared size. The retry then
  completes for the rest, at the latest after it has met each front-end once. LMTP needs none of this.
- **Cost:** the first email that does not fit is deferred, where it used to be stored. After a partial SMTP transaction, other mail from the same
  sender to that mailbox can be deferred until the retry, if it declares the same size or none.
- **Tests:** `DeliveryTest.quotaRefusesEveryWriteThatWouldExceedIt`, which replaces a test that expected the excess, `QuotaReservationTest` and
  `DeliveryFailureTest.quotaRefusalAfterTheDataDefersOnlyItsMailbox`. They failed without the fix. `delivery_without_size_exceeds_quota.py` exits with 0.
