# serve-1: over SMTP, a partly refused email got no reply on its retries

- **Found by:** an independent tester (a model), area clients, as two leads. Another showed the header limit's case as mail-1, whose
  `header_limit_for_one_recipient_never_ends_retries.py` exits with 0.
- **Symptom:** one recipient stored an email and another refused it after the data. The retry also ended without a reply, if the cause was the header limit
  (a long `+tag` makes one copy's trace fields longer) or if it reached another front-end. A sender then returns an email that was delivered. After a retry
  elsewhere, the first front-end went on refusing the recipient at `RCPT`.
- **Cause:** only a quota started the deferral that lets the retry finish, and each front-end kept its own.
- **Fix:** both refusals start it, and the leader of the recipient's shard keeps it (`RecipientDeferrals`). `CheckRecipient` starts, tests and ends it.
  Nothing is logged, so it needs no feature level.
- **Rejected:** storing the refused copy would let a second recipient lift any quota.
- **Cost:** one hash per `RCPT`. A change of leader forgets the deferral, which costs one more retry.
- **Tests:** `DeliveryFailureTest.retryOfAPartlyRefusedEmailFinishesOnAnotherFrontend` and both scenarios of `partial_refusal_never_finishes.py` failed
  without the fix and pass with it.
