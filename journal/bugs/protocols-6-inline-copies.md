# protocols-6: small emails to many recipients ended a front-end during an outage

- **Found by:** an independent tester (a model), area `protocols`.
- **Symptom:** 1,000 SMTP connections each sent 16,000 bytes to 128 mailboxes while the shards had no leader. The front-end ran out of memory.
- **Cause:** each transaction built up to 6 MiB of inline copies, which waited for a leader. Only uploads were in the memory budget.
- **Fix:** a transaction reserves its copies, and sends fewer at a time if the budget is short. One copy of up to 30 KiB always goes, so a spent
  budget still lets most mail through. An `APPEND` now keeps its spool's reservation until its shard has answered.
- **Cost:** under memory pressure, mail to many recipients is slower, and an email of 30 to 192 KiB can get 451.
- **Test:** `ManyRecipientsTest.inlineCopiesStayWithinTheMemoryBudget`, which failed without the fix. `list_deliveries_end_frontend.py` exits with 0.
