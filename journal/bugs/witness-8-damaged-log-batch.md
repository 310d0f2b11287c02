# witness-8: a damaged log batch of the backup was not replaced

**Found by** an independent tester (a model). After `backup verify` had named a damaged log batch, `backup create` succeeded without a warning for the 45 s tried, while every restore failed.

**Cause.** The audit compares listings. A verification marked only damaged blocks.

**Fix.** It marks log batches too, and the audit counts a marked one as missing, so a new run begins unless another leader's batch covers the entries.
The verification therefore reads those batches too. That left two faults, which the next section fixes.

## Without a verification, and before the latest checkpoint

| How it showed | Fix | Tests |
| --- | --- | --- |
| Until `backup verify` ran, `backup create` confirmed instants that no restore reached. Nothing else read a batch. | The leader reads each batch back once (`scrub_index`). `backup create` reads the batches that its instant needs, marks a damaged one, and waits for the new run. | `LostObjectTest.logBatchThatIsDamagedAtItsUploadEndsItsRun`, `logVerificationFindsABatchThatIsDamagedAfterItsScrub`; `CommandLineTest.backupCreateWaitsForAnIntactLog`; scenario `unverified` |
| `backup status` showed the instants after a damaged or missing batch that preceded the latest checkpoint, also after `backup verify` had named it. The audit looks only at the log after that checkpoint. | The verification marks holes too. When the markers change, the leader records the intact end of each checkpoint of any run, and the status omits the instants from there to the next checkpoint. | `LostObjectTest.statusOmitsInstantsOfALostBatchBeforeTheLatestCheckpoint`; scenario `earlier` |

Both scenarios failed on real processes before the fix.

**What no check can give.** A store can damage an object after its last read, so a confirmation holds for the time of the reading. `backup create` reads no blocks, which would be the whole backup; the scrub and `backup verify` do.
It first stopped reading after a minute and succeeded with a warning, which confirmed unread batches. Now it succeeds only after the whole reading, and prints the instant that it has read.
A day's log of 64 busy shards has 1.8 million batches, an estimated hour at 30 ms a read, so only an explicit `--max-wait` ends the reading. The node stops it after a minute without a poll. The status learns of a marker with the leader's next check, about 10 s later.

**Rejected.** Reading a batch back in the upload's own thread halves its rate, and a slow upload causes gaps. Computing the gaps in `backup status` lists up to 30 days of log for each poll.

**Cost.** Each batch is downloaded once, and each group lists two more directories every 10 s. `backup create` takes at least 0.5 s, plus the reading. `Run` has two more fields.

## Leads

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
