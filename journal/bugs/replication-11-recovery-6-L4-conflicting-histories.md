# replication-11, recovery-6 and L4: one history overwrites another

**Found by** two independent testers (models), areas replication and recovery. L4 was a documented limit.

**How it showed.** Each case lost acknowledged mail and ended healthy.

- replication-11: after two forced recoveries from different survivors, the first survivor returned and took the shard over.
- recovery-6: `cluster resume` revived the replicas that a forced recovery had abandoned. They accepted mail, and erased it
  when the survivor returned.
- L4: `cluster resume` ran with a restored disk. The only replica with the missing email dropped it on its return.

**Cause.** Both recoveries chose epoch 1. A later epoch erased a replica without a question. And Raft truncates any entry
that its leader lacks, because it assumes that such an entry cannot be committed.

**Fix.** `HistoryGuard` takes a replica out of service, with its data and a durable marker, instead.

- An epoch is the number of recoveries and 16 random bits. A replica with data uses no term, report or entry of another.
  The earlier epoch yields to a leader of the later one, and a replica that has just started yields to any leader.
- A leader's entry that contradicts the replica's last applied command is a conflict too. The leader also reports where its
  recent terms began, in case it has dropped those entries. `cluster resume` skips 65,536 terms, so that the logs differ.
- Only `cluster force-recover --accept-data-loss` discards such a replica, also in a group that has a leader.

An epoch from the clock would let one wrong clock choose the history. The node's id would repeat if one survivor were
restored and recovered twice. Random bits collide in one of 65,536 pairs of independent recoveries.

**Still open.** Unless [the restore is recognized](L3-L4-H10-H2-restored-or-current-disk.md), in L4 the resumed shard serves without the email and reuses its UID, since its only witness is down; the
email survives on that witness (`resume_with_restored_disk_serves_stale_mail.py --scenario rebooted`).
A witness that stored the entry but never learned of its commit cannot tell it from an
unacknowledged one, and drops it. A replica that was rebuilt elsewhere while its node was dead is still deleted on its return.

**Cost.** A node that returns with its data after a forced recovery waits for an operator.

**Tests.** The three tests of these cases in `ConflictingHistoryTest` failed with the guard disabled. `RecoveryTest` and
`MultipleFaultTest` expected the automatic erasure, and now discard explicitly. `RecoveryIT` covers the command.
`second_forced_recovery_reuses_epoch.py`, `resume_after_forced_recovery_loses_mail.py` and
`resume_with_incomplete_log_loses_mail.py` exit with 0.
