# undo-8: restoring a mailbox hid what the repair removed from it

- **Found by:** an independent tester (a model), area `undo`.
- **Symptom:** one undo cancelled a mailbox's deletion, discarded a delivery and cancelled an `APPEND`. Both emails were gone, and the
  preview and the notice showed only `restored 1`.
- **Cause:** a deleted mailbox compared as empty, so `DiffBuilder` put the removal of its stored messages into `hidden_changes`.
- **Fix:** under rules version 3 those are `removed` records, and its lost folders and subscriptions are folder records. That also lists
  mail which an earlier undo discarded while the mailbox was deleted; such a record has the reason of the restoring undo.
- **Tests:** `RuleDetailsTest.restoredMailboxReportsWhatTheRepairRemovesFromIt`, which failed without the fix. Both property tests now
  expect these records. `restored_mailbox_hides_removals.py` exits with 0.
