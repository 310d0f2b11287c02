# vault-5, backup-block: a late write or deletion lost a confirmed backup

**Found by** independent testers (models). A PUT that the store applied after its timeout put an old run back, so a restore lacked 5 of 5
emails. A leader that was paused amid its deletions removed blocks that its successor had just reused.

**Cause.** One run object was overwritten, and a checkpoint reused any block that it could list.

**Fix.** [Format 2](../design/backup-format-2.md): versions of runs, unique manifests, and generations of blocks.

The first version deleted old versions in the log's task, so a store that refused deletions would have got no checkpoint.

**Cost.** One DELETE per group every 3 s, and a listing for each reader. A node that leads again sends its table files again. Nothing is pruned
during an upgrade, and the late write of a run stays possible until feature level 5.

**Tests.** `UnreliableStoreTest`, `PrunerTest`, `history/late_run_write_rewinds_backup`, `history/paused_pruner_deletes_reused_block`,
`history/backup_continues_through_upgrade`.
