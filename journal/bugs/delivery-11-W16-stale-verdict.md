# delivery-11, W16: a delivery applied with test results that were no longer true

- **Found by:** an independent tester (a model), area `delivery`. The `duplicate` race was a documented limit.
- **Symptom:** while a user deleted a folder, 56 of 200 emails went to INBOX, which neither branch of the filter gives. Four concurrent
  copies of each of 30 Message-IDs left 102 messages.
- **Cause:** the leader runs the filter before it logs the delivery, and the apply thread checked only the filter's version.
- **Fix:** from feature level 3 the command carries each `mailboxexists` and `duplicate` lookup with its result. The apply thread
  repeats them, and the leader filters again if one differs. A `duplicate` lookup logs the start of its window, so the check does not
  depend on two clocks agreeing.
- **Cost:** one more read per lookup on each replica, and a second run of the filter after a race.
- **Tests:** `MailboxTestsReplayTest.concurrentDuplicatesAreStoredOnce` and
  `RepeatedDeliveryTest.verdictThatReadAMissingFolderDoesNotApplyOnceItExists`; both failed without the fix.
  `mailboxexists_verdict_is_stale.py` exits with 0.
