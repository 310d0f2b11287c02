# tools-9: with a stopped shard, an undo refuses snapshots, some cancellations and `--skip`

- **Found by:** an independent tester (a model), on 0.4.0.
- **Symptom:** for a mailbox of a running shard, `--to snapshot:NAME` gets 409, and `--to filter:N --cancel-operation` gets 400 with a false reason.
  `--allow-unavailable --skip` of a mailbox of the stopped shard gets 503. A time in `--to` avoids the first two.
- **Cause (read, not traced):** `RepairValidator.locate` and `locateTask` require completion on all shards, whatever the scope.
  `UndoRoutes.parsePhase` does not pass `allowsUnavailable` to `checkMailboxes`.
- **Fix:** from feature level 5, a pending point counts from its acceptance if the undo has only `--mailbox`, or `--allow-unavailable`. The undo's task records the snapshot on a shard before its directive.
  Each shard checks that a cancelled operation follows the point, as it does for adopted ones. `--skip` honours `--allow-unavailable`.
- **Still refused:** an unfinished operation from a pending point, because a returning shard can get them in either order. The error now says "possibly", and names a time that works.
- **Tests:** `ConcurrentUndoCommandsTest.undoOfAMailboxAcceptsAPointThatAStoppedShardLacks`, `UndoTaskTest.shardRecordsAPendingSnapshotBeforeItsDirective` and the script `tools_stopped_shard_blocks_undo_options`, which alone covers `--skip`.
