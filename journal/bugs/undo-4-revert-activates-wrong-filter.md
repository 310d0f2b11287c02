# undo-4: successive reverts left a reverted filter active

- **Found by:** an independent tester (a model), area `undo`.
- **Symptom:** u1 and u2 each activated a filter. After both were reverted one at a time, in either order, the script of u1 was
  active and discarded new mail.
- **Cause:** `RepairFilters` skipped only the versions that the open repair itself reverts. A revert adds the restored script under
  its own undo id, which hid its origin from the next revert.
- **Fix:** from feature level 3, the filter in force is the latest version that an operator set or that is the own filter of a
  repair in force for the mailboxes outside all scopes. A commit activates it only if its reverts change that answer, so an unrelated
  undo never changes the filter.
- **Upgrade:** a cluster that already has the wrong filter keeps it; `filter list` shows it, and `filter set` corrects it.
- **Test:** `CommandsTest.successiveRevertsRestoreTheOperatorsFilter`, which failed without the fix.
  `reverted_filter_stays_active.py` exits with 0.
