# A cancelled `COPY` lost an email whose source another client had deleted

- **Found by:** an independent tester (a model), area `core`, in three random histories, as a lead without a script.
- **Symptom:** `--cancel-client` cancelled a `COPY`, and the deletion of its source came from another address or after `--until`. The email had no
  message afterwards.
- **Cause:** the deletion took effect, although whoever sent it could see the copy and rely on it.
- **Fix (rules version 3):** a cancelled copy, or a cancelled `Append` with a source, is a fallback message while the live mailbox has it. A
  deletion on the source's email reinstates it in its destination, or in Junk if that folder did not exist on the repaired timeline.
- **Cost:** an intruder's copy of a message that its owner then deletes stays, with a `kept-seen` record if its folder changes.
- **Tests:** `RuleDetailsTest.cancelledCopyStaysIfItsSourceIsDeleted`, which failed without the fix, and the rule in the reference model.
