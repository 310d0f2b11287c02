# An undo that spanned a forced recovery committed a replaced repair, or never ended (faults-1, faults-2, faults-3)

**Found by** an independent tester (a model), in the area faults.

**How it showed.** A shard was recovered from a replica that had missed the last `undo repair` and `undo replay`. `undo commit --revision 3` then applied
revision 2 there, which discarded mail. If the replica had no replay, the shard refused the commit, and the undo could be neither finished nor aborted.
A shard that was recovered into a paused commit refused every later undo.

**Cause.** A commit applied whatever the shard had replayed, and the coordinator never repeated a finished step.

**Fix.**

- A recovered shard [gets its lost steps again](W9-L6-recovery-reuses-identifiers.md) before any other.
- At any feature level, a leader refuses to log a commit whose repair it has not replayed, and the coordinator then sends that replay (`UndoTask`).
- A recovered coordinator takes over the shards' later steps (`LostUndos`): it finishes a commit that any shard has begun, and returns an
  undo before its commit to the operator. Shards store the rewind point for that. It also lists their snapshots again, because a
  second snapshot with such a name would keep the first one's position.

**The rest of faults-1.** An adopted filter counted as an operator's, so a revert of its undo kept it. A filter now carries its undo to the
shards. They return their last 20 lost filters, because the one that the revert restores can be lost too. Comparing sources was rejected:
an operator may have set the repair's script. `CommandsTest.revertOfAnAdoptedCommitRestoresTheEarlierFilter` failed with the fix disabled, and
`revert_of_adopted_undo_keeps_filter.py` now exits with 0.

**Limits.** Lost notice wording is not restored. A filter that was activated below feature level 3 names no undo.

**Tests.** `CommandsTest.recoveredCoordinatorAdoptsTheLaterStepOfAShard` and `RecoveryIT.lossyRecoveryRenewsIdentifiersRepeatsLostUndosAndKeepsTheLostMail`.
The first failed without the fix. The tester's `commit_after_forced_recovery.py` (both scenarios) and `recovered_shard_keeps_paused_commit.py`
exit with 0, and so does `recovered_coordinator_forgets_undo_steps.py` in both scenarios.
