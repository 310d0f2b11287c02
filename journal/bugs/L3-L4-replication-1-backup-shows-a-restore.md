# L3, L4, replication-1, snapshot-1: the backup or a front-end shows a restore that no replica can

**Found** by a review of [the proof](L3-L4-H10-H2-restored-or-current-disk.md) (a model), which holds only among the replicas.

**How it showed.** All disks were restored at block level after a reboot. The shard served without acknowledged mail and reused its UIDs, although the backup had that mail.

**Cause.** A starting replica asked only its peers.

**Fix.** Before its replicas start, a node reads the term and the last index of each group's latest run. The fence treats that entry like a command that a peer
has applied. If no replica has it, the status says so, `cluster resume` refuses, and a forced recovery counts as lossy.

- Only an entry of the replica's own epoch counts. Otherwise a recovery from old disks, whose epoch can be the lower one, would wait again at each reboot.
- Only the latest run counts. An earlier one can have a higher term, if a restore went unnoticed while the store was away.
- A node whose runtime record proves its log current reads nothing.

**Front-ends as witnesses.** The poll of the shard map carries each leader's last applied entry, and returns all of them to the next node. A position in each
reply to a mail request would be exact, but costs time on every request, and reaches a starting replica only while clients are active.

- The entry is an applied one. A leader's term with its commit index would be wrong if it died before it had committed an entry of that term.
- An unfenced replica refuses a pre-vote below that entry too, which covers a follower that resumes from a memory snapshot. It costs nothing otherwise, since such a log cannot win.
- A replica forgets the evidence while it has a leader, and a front-end keeps the latest report and not the highest. Otherwise one unnoticed restore would stop the group at a later restart.

**The hypervisor.** The test machine has a generation id (ACPI `VMGENCTR`), but its directory in sysfs has no value, and it has no `/dev/vmclock0`. The kernel only reseeds its
random generator and sends an event, which would arrive after the resumed threads may have voted. No machine could be reverted for a test, so nothing was built on it.

**Cost.** Each poll grows by about 20 bytes per group. After a reboot, the start takes 1 s longer, and a listing and a read per group, in parallel, and at most 5 s longer. A deliberate return to a snapshot needs a forced recovery.

**What remains.** A restore that neither witness shows in time: the front-ends have restarted or poll other nodes, and the backup is absent, slow or behind.
A *leader* that resumes from memory needs no election. It raises its fence when a front-end reports a later entry of its term, but may first
accept writes, and notices nothing once its log is as long. No script shows that, because a test cannot revert a process.

**Tests.** `RestoredDiskTest.restoreThatOnlyTheBackupShowsWaitsForAForcedRecovery` and `unfencedReplicasElectNoLogThatLacksAWitnessedEntry`,
`recovery/restored_disks_behind_backup_serve_old_mail.py`, and the scenario `front-end` of the three earlier scripts. Their other scenarios now restart the front-end, so each still tests one kind of evidence.
