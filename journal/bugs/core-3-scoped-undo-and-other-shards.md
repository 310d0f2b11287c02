# core-3: one shard's retention budget blocked the undo of a mailbox on another shard

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** `undo run --mailbox` was refused as reclaimed, while `mailbox history` still listed the discarded delivery.
- **Cause:** the admin API asked every shard for the rewind point, and every shard refused an undo whose history it lacked, whatever the scope.
- **Fix:** the API asks only the shards of the listed mailboxes; for a domain it leaves the decision to the shards, unless all refuse. From feature
  level 3, a shard that lacks the history and has no mailbox in scope starts the undo at its present position. It keeps the repair, for a mailbox
  that is created there meanwhile. A verification does the same.
- **Cost:** for a domain, such a shard lists its accounts once on the apply thread.
- **Test:** `ScopedRetentionTest`, which failed without the fix. Only `scoped_undo_refused_for_other_shard.py` covers the API's part; it exits with 0.
- **Regression of this fix:** another independent tester (a model) found that a shard which had reclaimed a domain's only mailbox counted as out of
  scope. `--domain --cancel-operation` then reported the deletion as cancelled and restored nothing. Such a shard now refuses a domain's repair that
  cancels an operation or reverts an undo. `ScopedRetentionTest` failed without that check, and its domain case no longer reverts an undo.
  `domain_undo_cancels_reclaimed_deletion.py` exits with 0. Once the budget kept a deletion for a day, that script passed without a reclaimed
  mailbox. It now holds the other shard's horizon with an undo, checks both horizons, and gets the refusal.
