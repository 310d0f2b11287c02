# H11: a damaged MANIFEST fails a forced recovery

**Found** as a documented limit of release 0.2.0.

**How it showed.** With the `MANIFEST` damaged in the database and its checkpoint, `cluster force-recover` failed although every row was on disk.

**Cause.** RocksDB opens no table that its `MANIFEST` does not list. Worse, a salvage of a checkpoint whose `MANIFEST` had only a zeroed tail
did not verify that file, which RocksDB can take for an earlier state.

**Fix.** The salvage verifies the file, and `ManifestRebuilder` writes a new one into a scratch directory. Every table goes into level 0 of the family that
its properties name. Point reads would be wrong there, but the salvage only iterates, and iterators merge by sequence number. This is exact for a
checkpoint, whose files are all live. It is not used for a database's own directory, where an obsolete table could bring back deleted rows.

`best_efforts_recovery` had failed with the same error as a plain open, and the Java binding has no `RepairDB`.

**Still fails** if a table's footer or properties are damaged as well, because its family is then unknown.

**Tests.** `SalvageTest.checkpointWithAZeroedManifestLosesNoRow`, with overwritten rows, deleted rows and blob files, failed without the fix.
`unopenable_database_fails_recovery.py --scenario manifest` now also compares INBOX, and exits with 0.
