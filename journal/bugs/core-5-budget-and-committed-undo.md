# core-5: a committed undo stopped the retention budget, and an idle shard reclaimed too much

- **Found by:** an independent tester (a model), area `core`, who reported the second symptom as a lead.
- **Symptom:** a shard stayed at 5.2 MB with a budget of 4 MiB, although those bytes preceded the only undo's span. In other runs an idle shard
  over its budget reclaimed all of its 200 recent verbs.
- **Cause:** if its target lay in a pinned span, the horizon did not move at all. And the leader computed the window from the time of the shard's
  last entry, while the state machine applied it to the later time of the new one.
- **Fix:**
  - From feature level 3 the horizon advances to just after the last verb before the span, which is not after the undo's rewind time.
  - If the shard is still over its budget and nothing before a committed span is left, the leader aims at the span's end.
  - Over the budget, the retention clock advances only to the shard's last known time, so the leader knows exactly where the horizon ends.
- **Cost:** a shard that stays over its budget now loses a committed undo's history, and with it the revert, earlier than it did.
- **Tests:** `RetentionScheduleTest.fullBudgetReclaimsWhatPrecedesACommittedUndoFirst` and `idleShardReclaimsNoMoreThanItsBudgetRequires`, which
  failed without the fix. `committed_undo_disables_retention_budget.py` exits with 0.
