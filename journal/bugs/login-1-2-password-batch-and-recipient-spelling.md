# login-1, login-2: faults in the fixes of S9 and W17

**Found by** an independent tester (a model), area login. Each test failed without its fix, and each script exits with 0.

## login-1

- **Symptom:** while `POST /mailboxes` wrapped 10,000 hashes, deliveries that needed a second attempt timed out (`weak_hash_batch_stalls_deliveries.py`).
- **Cause:** the batch occupied the common `ForkJoinPool`, which also runs the node's timers and retries. Batches of `PLAIN` passwords used it too.
- **Fix:** each batch has its own pool, with half of the node's cores.
- **Cost:** a batch has half of its former threads.
- **Test:** `PasswordBatchTest`.
- **A lead that was not reproduced:** the timeouts of `Proposer` and `MemoryBudget` still run in the common pool. A search of the nodes' code found nothing else that
  computes or blocks there: a delivery's retry only queues its work. After 500 deliveries and several undos, a thread dump of a storage node showed no worker in that pool.

## login-2

- **Symptom:** with `To: Ann@` and the recipient `ann@`, an unchanged rspamd moved mail that a Bcc recipient had exempted (`rescan_counts_one_recipient_twice.py`).
- **Cause:** the two spellings counted as two known recipients.
- **Fix:** the count ignores case, quoting, tags and IDNA spellings. An MTA's alias in `To` was [wire-2](wire-2-alias-counts-as-recipient.md).
- **Test:** `RescannerTest.anotherSpellingIsNoSecondRecipient`.
- **Other spellings:** that test covers a tag, quoting and IDNA.
