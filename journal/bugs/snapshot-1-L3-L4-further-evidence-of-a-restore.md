# snapshot-1, L3, L4 and replication-1: further evidence of a restore

**Found** by independent testers (models), after [the first fix](L3-L4-H10-H2-restored-or-current-disk.md). Real restores usually reboot,
which erases the runtime record. A snapshot with memory restores that record, and the replica then skipped the fence:
one restored node lost 5 acknowledged emails (`memory_snapshot_loses_mail.py`).

| Evidence | Effect | Cost of a false alarm |
| --- | --- | --- |
| A peer has seen a later time in the runtime record | No continuity | The replica waits for every voter, as after a reboot. |
| The wall and monotonic clocks disagree about the downtime, or a peer's clock is a minute ahead | The same | The same |
| `log/synced` has another inode number or birth time | Counts as restored | A moved sole voter, or two moved voters, need `disk mark-moved`. |
| `disk mark-restored` | Counts as restored | None |

**Choices.**

- The stored indexes could not catch snapshot-1, because its peer saw no *write* after the copy. The record's time advances in
  an idle group too. It travels with those indexes, but is not written, which would cost 4 KB per replica and second.
- Each group's marker keeps the inherited time. Otherwise a start that reaches no peer would advance the record past the evidence.
- The first fix rejected the inode, since it accuses a moved directory. A warning alone would still lose the mail. So the
  copy waits, under its own marker, which `disk mark-moved` can remove even after a start.
- The inode is that of `log/synced`, because `rsync` keeps unchanged files and directories. The number alone is not enough,
  since ext4 reuses it. Only file systems with persistent values count, so that no reboot needs an operator.
- Raising the fence in a running process at each clock step was rejected. A reverted guest can vote before its clock
  is set, and a live migration beside a failed node would stop the shard.

**The limit.** A block-level restore with a reboot, which no answering peer has witnessed, leaves the same files, memory and
messages as a power failure. A process that resumes from memory equals one that was paused. Both must serve.
The `block-level` scenarios of the three scripts of L3, L4 and replication-1 check the first; they simulate it by deleting
`log/inode`. No real virtual machine was reverted.

**Tests.** With the inode, peer and clock rules disabled, six cases of `RestoredDiskTest` failed. Tests that need an
unrecognized restore now delete `log/inode` too.
