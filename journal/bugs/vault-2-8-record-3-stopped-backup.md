# vault-2, vault-8, lead 15, record-3: the backup stopped for good, or without a warning

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A full store was never pruned. | Pruning followed a successful upload, and began with a write. | It is its own task. While uploads fail, it deletes expired objects first. |
| A leader without a `backup` section had no lag, and a restart reset the lag. | Each node knew only its own uploaders. | The coordinator's replicas read every group's end from the store, and keep the result in a file. |
| A damaged log entry on the leader stopped the uploads, while it led as healthy. | The uploader only logged the error. | The replica repairs its log, or verifies its checkpoint. A sole voter first writes a checkpoint, which makes the entry unnecessary. |
| Only `backup status` showed a gap, and it claimed the instants after a missing log batch (backup-gap). | Nothing recorded them. | The leader warns of a new run, which records where the previous one is intact. |
| After a step back of 1 to 5 s, `backup create` could accept an end from before it began (read). | That end was hidden only until the clocks reached it. | An end that appears must advance once more. |

A warning on each node that lacks the section was rejected: it misses a node with another store, and would never end for an operator who has removed
the backup everywhere. Replicating the time would need a log command, and still trusts the leader.

**Cost.** Three listings per group every 10 s, or every 42 s with 320 shards. After a deletion from a full store, `backup verify` names the
expired objects until the next version is written.

**Tests.** `PrunerTest.fullStoreIsPrunedAndTheBackupResumes`, `LagMonitorTest`, `BackupSupportTest`, and the scripts of the four ids.
