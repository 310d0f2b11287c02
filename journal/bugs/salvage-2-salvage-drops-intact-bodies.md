# A salvage dropped bodies that the checkpoint or the log held (salvage-2)

**Found** by an independent tester (a model), area recovery. It is a regression of the fix for open-1.

**How it showed.** After a forced recovery from a replica with a short or missing body segment, emails read `[Lost to disk damage]`
although their log entries or the checkpoint's links were intact.

**Cause.** Such a database now opens, so it was the salvage's only source. The salvage then replaced the checkpoint and dropped the log.

**Fix.** At the first unreadable segment value, the salvage builds a temporary database from the readable part of the checkpoint and the log.
It takes a value from there only if its size and checksum match the pointer's. Preferring the checkpoint and the log outright was rejected:
with a damaged log, the database holds mail that they lack.

**Cost.** That case needs time and disk space for a further copy of the shard. Rows in RocksDB's own files have no checksum outside
the damaged block, and are not restored this way.

**Tests.** `SalvageTest.unreadableValueIsTakenFromAnIncompleteFallbackIfItsChecksumMatches` failed with the fix disabled.
Both scenarios of `salvage_drops_bodies_with_intact_copy.py`, which also cover the replay, pass.
