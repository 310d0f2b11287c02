# L3, L4, replication-1: the backup shows a restore that no replica can

**Found** by a review of [the proof](L3-L4-H10-H2-restored-or-current-disk.md) (a model), which holds only among the replicas.

**How it showed.** All disks were restored at block level after a reboot. The shard served without acknowledged mail and reused its UIDs, although the backup had that mail.

**Cause.** A starting replica asked only its peers.

**Fix.** Before its replicas start, a node reads the term and the last index of each group's latest run. The fence treats that entry like a command that a peer
has applied. If no replica has it, the status says so, `cluster resume` refuses, and a forced recovery counts as lossy.

- Only an entry of the replica's own epoch counts. Otherwise a recovery from old disks, whose epoch can be the lower one, would wait again at each reboot.
- Only the latest run counts. An earlier one can have a higher term, if a restore went unnoticed while the store was away.
- A node whose runtime record proves its log current reads nothing.

**Cost.** After a reboot, the start takes a listing and a read per group, in parallel, and at most 5 s longer. A deliberate return to a snapshot needs a forced recovery.

**What remains.** A cluster without a backup, a store that does not answer in time, and a snapshot within the backup's lag of 3 s.

**Tests.** `RestoredDiskTest.restoreThatOnlyTheBackupShowsWaitsForAForcedRecovery` and `recovery/restored_disks_behind_backup_serve_old_mail.py`.
