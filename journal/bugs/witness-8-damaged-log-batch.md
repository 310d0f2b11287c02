# witness-8: a damaged log batch of the backup was not replaced

**Found by** an independent tester (a model). After `backup verify` had named a damaged log batch, `backup create` succeeded without a warning for the 45 s tried, while every restore failed.

**Cause.** The audit compares listings. A verification marked only damaged blocks.

**Fix.** It marks log batches too, and the audit counts a marked one as missing, so a new run begins unless another leader's batch covers the entries.
The verification therefore reads those batches too. Rejected: reading every batch back doubles the traffic, and the next checkpoint ends the need for a batch anyway.

The testers' leads on the same code:

| Lead | Result |
| --- | --- |
| Pruning while uploads fail is not announced. | True, also without a failover. The pruner deletes manifests first, and `backup status` omits checkpoints without one. |
| A gap stays after its log batch returns. | True. The leader checks the previous run's log every 5 minutes. The short gap between the two runs is real, and stays. |
| An overlapping batch is not tried. | A restore tries it: `restoreReadsAnOverlappingBatchInsteadOfADamagedOne`. |
| A damaged block passes the audit, and the last intact checkpoint is pruned. | The scrub reads it first: `damagedCheckpointKeepsItsPredecessor`. Damage after that read is not noticed in time. |
| A discarded history's later run is preferred. | It is ignored: `discardedHistoryNeitherHidesNorExpiresTheRecoveredOne`. |
| Blocks of unfinished checkpoints are never deleted. | True until a checkpoint finishes and expires its predecessors, and not changed. The next attempt reuses them, so a deletion needs a stored version that ends their generation. |

**Tests.** `LostObjectTest`: `damagedLogBatchThatAVerificationFindsEndsItsRun`, `damagedBatchEndsItsRunOnlyIfItsOverlappingBatchIsDamagedToo`, `instantsReturnWithTheirLogBatch`;
`PrunerTest.statusOmitsInstantsThatWerePrunedWithoutAnAnnouncement`; `history/witness_damaged_log_batch_is_never_replaced`.

**Cost.** `backup status` and each poll of `backup create` list one more directory per group.

`UnreliableStoreTest` failed once with a `ConcurrentModificationException` in its own bookkeeping: the scrub read blocks on threads of its own, and each
read ran the simulation's steps. It now uses the executor of the block writes, which the test makes synchronous.
