# core-1: a second undo removed an email's only remaining message

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** u1 filed a misfiled email into INBOX and Archive, and the user deleted the one in INBOX. u2, with `keep` or as a revert,
  removed the one in Archive, so the email had no message.
- **Cause:** a deletion reinstated only the surplus messages that the `Deliver` records, and not those that an earlier repair had created.
- **Fix (rules version 3):** a replayed `Cutover` marks each delivered message that it placed live, and that this timeline lacks, as a
  *fallback*. A deletion of another message of the email reinstates it.
- **Rejected:** marking them as surplus. A `Fetch` ignores a surplus message, which is safe only if the email has another one, and a
  streaming replay cannot tell that at a `Cutover`.
- **Tests:** `RuleDetailsTest.copyThatAnEarlierRepairCreatedStaysOnceTheOtherIsDeleted`, which failed without the fix, and the rule in the
  reference model. `second_undo_removes_only_remaining_copy.py` exits with 0.
