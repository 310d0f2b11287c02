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

**What no fix can do.** Each row has two executions in which every running process has the same files, memory and messages, so any program
acts alike in both. A, B and C are the replicas. A restore is a block-level copy and a reboot.

| Id | Must serve | Must wait | Choice |
| --- | --- | --- | --- |
| L3 | C stops. A and B lose power at time t. All start. | C stops. A and B are copied at t, acknowledge an email, and are restored. All start. | Serve: otherwise every power failure needs an operator. |
| H10, one reboot | A is cut off. B loses power at t, and C dies. A and B meet. | A is cut off. B is copied at t, and acknowledges an email with C. C dies, and B is restored. A and B meet. | Wait |
| H10, two restarts | C dies, and A and B are killed and start again. | A and B are killed. C is recovered by force, acknowledges an email and is cut off. A and B start again. | Wait |
| L4 | As for one reboot, followed by `cluster resume` | The same | Serve: the command is the operator's statement that nothing was restored. |

A front-end that has kept running could tell the two apart if replies carried log positions. That was not built. It would narrow the cases and not
close them, since the same power failure can restart the front-ends.

**H10 after a demotion** is a choice between two outages. The voters are A and B, and C is a learner. Today, B can reboot while C stays dead,
and the group continues; the demotion exists for that. Suppose that B and C could also continue without A. Let A be cut off, B be copied,
B and C acknowledge an email, C die, and B be restored. When A and B meet, they see what they see after a plain reboot of B, and serve without the
email, although only one disk has lost data. So for each voter, either its reboot or its continuing with the learner must wait. The first is far
more common while a node is away for days. A build without demotion confirmed this: `demoted_replica_cannot_replace_failed_voter.py` exited
with 0, but a reboot of B, 15 s after C's death, then stopped the shard. The unchanged build served after that reboot.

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
