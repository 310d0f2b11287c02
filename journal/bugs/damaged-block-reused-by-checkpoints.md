# damaged-block: later checkpoints reused a damaged block of the backup

**Found by** an independent tester (a model), by reading, like the two other cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One damaged block failed every restore, while `backup create` succeeded. The pruner could delete the last intact checkpoint. | The audit only listed the blocks, and what `backup verify` found never reached a leader. | The audit reads the blocks back. It and `backup verify` write a marker, and a marked block counts as missing. |
| A restore failed at a damaged log batch, although another leader's batch had the same entries. | The batches were selected once. | They are selected again without the damaged one. |
| A history that a forced recovery had discarded began a later run. A restore preferred it, and the pruner let it expire the recovered run. | Runs were ordered only by their ids. | Such a run is ignored if the recovered one has continued beyond its first checkpoint. |

**Rejected.**

- Reading each reused block at every checkpoint downloads the whole backup daily.
- A list of damaged blocks in the run is rewritten every 3 s, has no bound, and `backup verify` cannot add to it.
- Overwriting alone fails on a write-once share, and a new name alone leaves 30 days of earlier checkpoints damaged. So both are written.
- A leader that refuses to upload below a stored epoch would never back up a cluster that was restored from old disks.

**Cost.** The backup's blocks are downloaded once per 15 days, and an audit has one more listing.

**What remains.** Damage since a block's last read is unknown. A damaged log batch costs the instants until the next checkpoint.
The blocks of a checkpoint that keeps failing stay in the store: any later leader may reuse them, and a full store cannot record that they are given up.

**Tests.** Four cases of `LostObjectTest`, `PrunerTest.discardedHistoryNeitherHidesNorExpiresTheRecoveredOne`, and `history/damaged_block_is_reused_by_checkpoints.py`.
