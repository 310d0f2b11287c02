# replication-4 and recovery-7: `cluster resume` trusts a log that has lost its end

**Found by** two independent testers (models), areas replication and recovery.

**How it showed.** One of the two replicas with an acknowledged email had its last 4 KiB zeroed, or its last segment
deleted. `cluster resume` took it for intact, the email was lost, and its UID went to another.

**Cause.** Damage was recognized only if a later record proved the sync. The last synced records have no later one, so
their loss passed for a torn tail.

**Fix.** After each sync and before its acknowledgement, the log writes the segment and offset to `log/synced`. A shorter
log is damaged, and marks the node's replicas as rolled back. From a lead in the same area: a recycled segment's new name
is now synced before its header is rewritten.

At first `log/synced` was synced every 200 ms, so a power loss together with damage to the last records still passed for a torn
tail. It is now synced before each acknowledgement. The two syncs cannot overlap: a position that reached the disk first would
make every power loss look like damage.

**Cost.** A second disk sync per log sync. In `RaftBenchmark` on an idle 32-core machine (three runs each), the median commit
rose from 0.8 to 1.3 ms at 3,000 entries per second, and from 1.0 to 1.6 ms at 20,000. CPU time per entry stayed within 10%.

**Tests.** `WriteAheadLogTest.reportsDamageToTheLastSyncedRecord` and `reportsMissingLastSegments` failed with the check
disabled, and `acknowledgesNothingUntilItsPositionIsStored` with the unsynced write. No test cuts the power between the two syncs. The existing test of a torn tail damaged a record after its sync, which is now damage; it now also restores the
earlier position, as a power loss during the sync would leave it. `resume_after_tail_damage_loses_mail.py` exits with 0. So
does `resume_with_incomplete_log_loses_mail.py --scenario missing-segment`, after a change to its harness: the wait for
running replicas timed out, because it took the new report of lost entries for a replica that had not started.
