# bounds-6: a purge was listed as cancelled although the undo skipped its mailbox

- **Found by:** an independent tester (a model), area `bounds`.
- **Symptom:** an undo cancelled a purge of every mailbox, skipped the only mailbox as too large, and restored nothing. `cancelled_by` named the undo.
- **Cause:** for a purge without an address, `CommittedUndos` asked only whether the undo is in force for some address.
- **Fix:** such an undo is in `cancelled_by` only once another cancellation is in force for each mailbox that it skipped. Until then it is in the new field
  `incomplete_cancellations`, which `operation list` and the console show. Merely omitting it would hide an undo that restored all mailboxes but one.
- **Limit:** the coordinator does not know whether the purge removed anything from a skipped mailbox, so it assumes so. An undo with a scope stays in
  `cancelled_by`, because the operator chose that scope.
- **Test:** `CommittedUndosTest.globalPurgeIsNotCancelledUntilItsSkippedMailboxesAreRepaired` failed without the fix.
  `limits/skipped_mailbox_purge_is_listed_as_cancelled.py` failed before, and now passes.
