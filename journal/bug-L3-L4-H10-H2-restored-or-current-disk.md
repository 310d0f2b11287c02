# L3, L4, H10 and H2: a replica cannot tell a restored disk from a current one

**Found** as documented limits of release 0.2.0. An independent tester (a model), area recovery, showed L3 and L4 on the real
system. Fault campaigns met H2 (seeds 713 and 2069).

| Id | How it showed |
| --- | --- |
| L3 | Two nodes acknowledged 5 emails and were both restored from copies. The shard served without them, and was healthy. |
| L4 | `cluster resume` counted a restored disk as intact, and the shard served without an acknowledged email. |
| H10 | One node was down and a second restarted. The shard waited for the first. |
| H2 | One node was down and a second found damage. It discarded its data, and then waited for the first. |

**Cause.** All evidence about a replica was in its own data directory, which a restore replaces. So the fence had to distrust
every start, and could still not count the restores.

**Fix.** Two kinds of evidence are kept outside that directory. Neither can accuse a current disk.

- `RuntimeRecord` writes the log's position to shared memory after each sync. A log that ends before it is restored.
- `StoredIndexes`: every replica stores the committed index that each peer has synced. A log that ends before it is restored.

A restored voter counts like an emptied one: two of them wait for an operator, `cluster resume` refuses one, and
`cluster force-recover` does not count it towards an intact majority.

The runtime record also proves the opposite. A replica that was unfenced, and finds the same undamaged log within 5 minutes,
has forgotten nothing, and plain Raft is safe for it. So is one that discards damaged data in a running process, since it keeps
its term and vote, and votes only for a log that reaches the discarded entry. Such a *continuous* replica needs only a majority.

**Rejected.**

- A file's birth time or inode. It misses block snapshots, and accuses a directory that was only moved.
- "A committed entry that no quorum holds". One restored and one lagging replica look the same, and that must heal by itself.
- A majority of continuous replicas alone. Replicas that a forced recovery has abandoned would then serve again after a
  restart, so one voter must have stayed unfenced.
- The same shortcut after a `cluster resume` that the replica missed. It must hear from the leader, whose log may conflict.
- A record per log alone. If an empty directory ran in between, the old one would match its record but lack the other's
  promises. A link per address names the last log.

**Still open.**

| Id | Case | Why |
| --- | --- | --- |
| L3, L4 | The restored machines have rebooted, and no replica that answers learned of a write after the copy. | The storage nodes then have exactly the files and memory of a run in which the restored nodes stopped at the time of the copy, and that run must resume. A front-end that has kept running saw the acknowledgement, but replies carry no log position; that was not attempted. |
| H10 | The second node's machine or container restarts, or the whole cluster does. | These are the states of L4, in which going on loses mail. |
| H10 | After a demotion, the first node's return does not replace a second. | The remaining voter would have to change the configuration without a quorum. The fence depends on joint consensus ([model check](discarding-replicas.md)), so that was not attempted. |

A snapshot of a virtual machine that includes its memory also restores the runtime record. It defeats the fence in any case,
because the process does not restart.

**Cost.** Two restored voters wait for `cluster force-recover` even if the third is current. So does a one-node cluster that
is restored without a reboot. Each log sync writes 24 bytes to shared memory, and each replica 4 KB a second without a sync.

**Tests.** With the rules disabled, six cases of `RestoredDiskTest` and both of
`MultipleFaultTest.damagedReplicaIsRebuiltWhileAnotherVoterIsDown` failed. The model check in `RecoveryFenceTest` finds
continuous replicas safe, and finds a loss if a restored disk passes for one or the discarded entry is forgotten.
`two_restored_disks_lose_mail_silently.py`, `resume_with_restored_disk_serves_stale_mail.py`, `fence_stops_live_majority.py` and
`damage_beside_dead_node_stops_shard.py` exit with 0, and showed their bugs before. The first two also exit with 0 with
`--scenario witnessed`, where only the stored indexes remain. With `--scenario rebooted` the first three exit with 1, as does
`demoted_replica_cannot_replace_failed_voter.py`.
