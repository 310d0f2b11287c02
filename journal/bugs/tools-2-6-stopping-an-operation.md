# An undo stopped an import too early, and could not stop a purge (tools-6, tools-2)

**Found by** an independent tester (a model).

**How it showed.** A previewed and aborted undo had ended a running import. While one shard was stopped, no undo could cancel a purge of every mailbox.

**Cause.** A shard stopped the operation with the first directive, and the coordinator required a completed operation.

**Fix.** From feature level 5 the commit stops it, even on a shard that it has not reached yet. So the coordinator accepts a running purge.

**Cost.** The commit can remove more of a running import than its preview listed. An undo of one mailbox ends the purge for that mailbox's whole shard.

**Tests.** `FamilyLinksTest.onlyTheCommitStopsACancelledImport`, `ForcedRecoveryTest.purgeThatArrivesAfterItsCancellationRemovesNothing`,
`CommandsTest.runningPurgeCanBeCancelledFromLevel5`; `history/tools_aborted_undo_stops_import.py`, `tools_stopped_shard_blocks_purge_cancellation.py`.
