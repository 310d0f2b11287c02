# replication-4 and recovery-7: `cluster resume` trusts a log that has lost its end

**Found by** two independent testers (models), areas replication and recovery.

**How it showed.** One of the two replicas with an acknowledged email had its last 4 KiB zeroed, or its last segment
deleted. `cluster resume` took it for intact, the email was lost, and its UID went to another.

**Cause.** Damage was recognized only if a later record proved the sync. The last synced records have no later one, so
their loss passed for a torn tail.

**Fix.** After each sync and before its acknowledgement, the log writes the segment and offset to `log/synced`. A shorter
log is damaged, and marks the node's replicas as rolled back. From a lead in the same area: a recycled segment's new name
is now synced before its header is rewritten.

**Still open.** `log/synced` is itself synced every 200 ms, so a power loss together with damage to the records of the last
200 ms can still pass for a torn tail. Closing that needs a second sync per commit.

**Cost.** One 16-byte write per log sync, and up to five small syncs a second; not measured.

**Tests.** `WriteAheadLogTest.reportsDamageToTheLastSyncedRecord` and `reportsMissingLastSegments` failed with the check
disabled. The existing test of a torn tail damaged a record after its sync, which is now damage; it now also restores the
earlier position, as a power loss during the sync would leave it. `resume_after_tail_damage_loses_mail.py` exits with 0. So
does `resume_with_incomplete_log_loses_mail.py --scenario missing-segment`, after a change to its harness: the wait for
running replicas timed out, because it took the new report of lost entries for a replica that had not started.
