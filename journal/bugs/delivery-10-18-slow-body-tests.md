# delivery-10, delivery-18: slow body tests kept an email from ever being delivered

- **Found by:** an independent tester (a model), area `delivery`.
- **Symptom:** with 400 `body :regex` keys, an email of 185 KB missed the 2 s timeout of small requests at every attempt (delivery-10). With
  6 keys, 20 MB and 50 recipients, each SMTP attempt spent its 60 s on the same 8 mailboxes (delivery-18).
- **Cause:** every recipient and every retry ran the body tests anew, and a late result was thrown away.
- **Fix:** the leader keeps the results of body tests for its last 1,024 slow emails per shard and filter version, by the
  email's fingerprint. A test with variables has a result for each expansion of its keys; the first fix shared only constant keys. The rest of the script still runs for each delivery, so the envelope, the trace fields and the mailbox count.
- **Rejected:** a long timeout for all deliveries, which would break the 2 s bound on writes during a fault; and skipping the filter for a
  repeat, whose verdict other timelines need.
- **What remains:** the first attempt of such a small email still ends without a reply, and the sender's retry delivers it. A key that
  contains the time of the attempt, taken from the `Received` field, differs each time and gains nothing.
- **Test:** `BodyTestCacheTest`, which failed with the sharing taken out of `TestCompiler`. `slow_filter_defers_email_for_ever.py` and
  `smtp_retry_refilters_stored_copies.py` exit with 0.
