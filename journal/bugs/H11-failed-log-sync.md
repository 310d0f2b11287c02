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

- A damaged replica that is one uncommitted entry ahead, after a reboot of all nodes, waits for `cluster resume`, which loses
  nothing. No fix exists if the damage includes that entry; `damaged_log_with_uncommitted_entry_stops_shard.py` damages an earlier one. In a second execution, follower B is copied just
  before that entry and then syncs it, the leader answers the client, all lose power, and B is restored. The leader's record of the commit is
  not synced, so all files can be equal in both. Only one disk has lost data undetected, so the second execution must not continue without
  the entry. The damaged log cannot supply it, if the damage includes that entry. [Copying it where it is readable](H11-two-attempts.md) was tried later.
- A node that cannot read its log at a start exits, and its service manager starts it again. That is intended: treating a read
  error as damage would cut a log that may be intact.

The same wait [without a reboot](H11-uncommitted-entry-fences-majority.md) and the
[recovery from a damaged MANIFEST](H11-damaged-manifest-fails-recovery.md) are fixed.

**Tests.** `WriteAheadLogTest.repairWritesTheUnsyncedRecordsAgain` failed without the second write, and
`RecoveryTest.replicaStaysOutOfServiceUntilItsLogIsWritable` without the repair. The latter had expected the halt; it still
checks that the replica stays out while the fault lasts. `failed_log_sync_needs_restart.py` and
`failed_log_write_flaps_replica.py` exit with 0.
