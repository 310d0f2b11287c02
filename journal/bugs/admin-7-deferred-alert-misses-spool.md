# admin-7: the alert for deferred deliveries missed a full spool

- **Found by:** an independent tester (a model), area `admin`.
- **Symptom:** five emails got 452 for a full spool, and `MailrewindDeliveriesDeferred` counted none.
- **Cause:** those refusals come before a `Delivery` exists, which recorded the outcomes.
- **Fix:** they count for each recipient, as does a recipient that is deferred for lack of memory. A full mailbox still does not count, at `RCPT` or after the data:
  its sender's retries would keep a critical alert firing on a healthy cluster. The manual now says so.
- **Test:** `DeliveryMetricsTest.emailWithoutSpoolSpaceCountsForEachRecipient`, which failed without the fix. `deferred_alert_misses_full_spool.py` exits with 0.
