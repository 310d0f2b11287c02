# A retry got 452 from the mailbox that its first attempt had filled

- **Found by:** a lead of a model, then reproduced on a cluster.
- **Symptom:** with a quota of 100 KiB, the repeat of a stored email of 60 KB got 452 at `RCPT`, over SMTP and LMTP. A sender that had missed the 250 would
  bounce an email that the mailbox has.
- **Cause:** the delivery exempts a repeat from the quota, but `RCPT` precedes the bytes that identify it.
- **Fix:** before it refuses, the shard looks in the mailbox's history of the last 2 hours for a delivery with that envelope and about that size. The
  delivery then decides. A record in the leader's memory would not do, because a failover is the usual cause of the retry.
- **Cost:** a refused `RCPT` reads up to 1,000 history records. Another email of that sender and size gets its 452 after the data, which in an SMTP
  transaction with several recipients costs one retry.
- **Extended (quota-1):** the search now covers the 7 days in which a repeat is recognized. After 10,000 records it accepts the recipient, so such a busy full
  mailbox refuses only after the data. The test below and `fullMailboxAcceptsTheRecipientOfARepeatAfterManyVerbs` failed without that.
  The script's scenario `late`, a repeat after 3 days, passes; it was not run without the fix.
- **Left:** a retry whose delivery a shorter retention window has dropped, one to a mailbox that has come to exceed its quota, and one below feature level 3 still get 452.
  The scenario `exceeded` shows the second over SMTP and LMTP by lowering the quota, and its control passes. `RecentDeliveries.mayBeRepeat` skips the search
  for a mailbox above its quota. A fix must search there too, which moves more refusals after the data. It was not attempted.
- **Test:** `DeliveryTest.fullMailboxAcceptsTheRecipientOfAPossibleRepeat` failed without the fix. `retry_is_refused_by_its_own_copy.py` exited with 1, and now with 0.
