# Discarded and moved replicas erased the last copy of mail (kept-1 to kept-5, discard-1)

**Found by** an independent tester (a model), area kept data. A model's reading had also found kept-1 (as discard-1) and kept-3.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| kept-1 | Two intact replicas were erased, and the survivor then found a damaged body. | A discard needed no proof of an intact copy. | The replica leaves service, and waits until the survivor has verified its checkpoint and log. That covers lossless plans and the coordinator too. |
| kept-2 | A crashed, moved replica kept all its mail, and the import returned an expunged email. | It compared the gaps of its flushed state, which lacked a gap of its log. | It compares them again after the replay of the log. |
| kept-3 | Below feature level 3, moved replicas were deleted with the mail that a recovery by 0.2.0 had lost. | They did not ask the leader. | They ask at every level. A leader of an earlier release refuses, so the replica stays. |
| kept-4 | An email that the lost history had received and purged was in no Maildir. | Only present and filter-discarded emails were written. | `ADDRESS.removed` has the others. It is separate, because most removals are intended. |
| kept-5 | A discard that had waited for space erased the last replicas after the survivor's loss. | The order never expired, and the waiting replica reported no usable data. | The replica probes the survivor just before it erases, and otherwise becomes conflicting again. It can be a survivor meanwhile. |

Keeping all mail until the survivor's scrub has finished a pass was rejected for kept-1: nearly every discard would need room for the whole shard.

**Cost.** The survivor reads its copy once per discarded replica, and the shard has one replica for that much longer. During an upgrade, a moved replica
uses its disk space until the shard's leader is upgraded, and delays the deletion of the node's other moved replicas.

The time between the erasure and the first complete copy is [discard-2](discard-2-single-copy-after-recovery.md).

**Tests.** Each of these failed with its fix disabled:

- `ConflictingHistoryTest.replicaIsNotDiscardedForASurvivorWithUnreadDamage` and `delayedDiscardErasesNothingAfterTheLossOfTheSurvivor`
- `ShardReplicaTest.movedReplicaKeepsNothingIfItsLogHasTheLeadersGap` and `keptMailIncludesRemovedEmails`
- `GroupHostTest.mailIsKeptBeforeTheDeletionIfTheLeaderHasAGap`

The tester's five scripts pass. `discard_trusts_unverified_survivor.py` and the scenario `upgrade` of `returned_replica_loses_its_mail.py` failed before the fixes, and pass.
