# H11: one failed log sync needs a restart

**Found** as a documented limit of release 0.2.0.

**How it showed.** After one `fdatasync` had failed with EIO, the node's replicas stayed out of service.

**Cause.** The kernel may drop the pages of a failed sync and report success for the next one, so the log refused all
further writes.

**Fix.** The log keeps a copy of its bytes until they are synced. `LogRepairer` writes them again and syncs, after 1 s,
doubling up to 30 s. The index and the file then agree, and the replicas restart. A failed deletion of a group is now repeated,
since the log goes on.

**Cost.** One more copy in memory of each logged byte, until its sync. A disk that fails now and then returns to service
each time.

**Still open.**

- A damaged replica that is one uncommitted entry ahead, after a restart of all nodes, waits for `cluster resume`, which loses
  nothing. The others' files are the same as if that entry was committed and one of them was restored, so going on unasked
  could lose it (`damaged_log_with_uncommitted_entry_stops_shard.py`).
- A node that cannot read its log at a start exits, and its service manager starts it again. That is intended: treating a read
  error as damage would cut a log that may be intact.
- A forced recovery from a database that does not open fails, and its repetition takes the next best replica. Not attempted.

**Tests.** `WriteAheadLogTest.repairWritesTheUnsyncedRecordsAgain` failed without the second write, and
`RecoveryTest.replicaStaysOutOfServiceUntilItsLogIsWritable` without the repair. The latter had expected the halt; it still
checks that the replica stays out while the fault lasts. `failed_log_sync_needs_restart.py` and
`failed_log_write_flaps_replica.py` exit with 0.
