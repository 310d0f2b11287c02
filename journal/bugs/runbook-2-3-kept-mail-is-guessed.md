# Discarded replicas erased mail that the survivor lacked (runbook-2, runbook-3)

**Found by** an independent tester (a model), area runbooks.

**How it showed.** After a forced recovery, two replicas returned and were discarded. They did not keep an old email that the survivor's salvage had lost (runbook-2),
or five emails that they had acknowledged while the survivor was paused as their leader (runbook-3).

**Cause.** A replica kept its mail from 5 s before the survivor's last entry. That entry can be an uncommitted one of any age, and the gap did not record a salvage.

**Fix.** A gap records a shared position instead of that time: the last one that its leader had applied in a term from before the recovery, so it was committed in
the old history. It is zero after a salvage, for a replica that started damaged, and after a restart between the recovery and the gap. Discarded and moved replicas keep all later mail.

Keeping all mail in every case was rejected: it needs room for the whole shard, uncompressed, before the replica can rejoin.

**Cost.** A survivor that had crashed knows only its last flushed position, so more mail is kept than was lost, also by a moved replica that missed a lossless resume.
Its import can return mail that was deleted after the recovery.

**Two more of this kind,** found by a model's reading. A mailbox that only the discarded history had deleted was skipped, and is now kept. A moved replica kept nothing
after a recovery by 0.2.0, which logs no gap; both sides now derive the number of such recoveries from their terms. `KeptDataTest.mailOfADeletedMailboxIsKept` and
`ReplicatedShardTest.movedReplicaKeepsItsMailAfterARecoveryWithoutAGap` failed with these fixes disabled. Neither case was run on real processes.

**Fixed later** ([kept-1 and kept-3](kept-1-to-5-discarded-replicas.md)): a moved replica that returns below feature level 3, and damage to older mail on the survivor that nobody has detected when the others are discarded.

**Tests.** `ShardReplicaTest.gapSharesOnlyIntactVerbsThatWereCommittedBeforeTheRecovery` failed in both cases when the gap took the last position.
`returning_replicas_erase_intact_body.py` and `paused_survivor_erases_lost_mail.py` pass.
