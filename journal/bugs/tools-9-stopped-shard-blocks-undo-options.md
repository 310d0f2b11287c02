# tools-9: with a stopped shard, an undo refuses snapshots, some cancellations and `--skip` (open)

- **Found by:** an independent tester (a model), on 0.4.0.
- **Symptom:** for a mailbox of a running shard, `--to snapshot:NAME` gets 409, and `--to filter:N --cancel-operation` gets 400 with a false reason.
  `--allow-unavailable --skip` of a mailbox of the stopped shard gets 503. A time in `--to` avoids the first two.
- **Cause (read, not traced):** `RepairValidator.locate` and `locateTask` require completion on all shards, whatever the scope.
  `UndoRoutes.parsePhase` does not pass `allowsUnavailable` to `checkMailboxes`.
- **Fix:** not attempted. Require completion only on the undo's running shards.
- **Test:** the script `tools_stopped_shard_blocks_undo_options`, an expected failure.
