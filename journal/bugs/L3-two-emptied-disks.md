# L3: two emptied disks lose mail without a warning

**Found** as a documented limit. An independent tester (a model), area recovery, showed it on the real system.

**How it showed.** Two nodes acknowledged 10 emails while the third was down, and both restarted empty. The shard served the
third's stale mailbox, reused the UIDs, and was healthy.

**Cause.** The fence took the best reported log as its floor, however many voters had lost theirs.

**Fix.** If two voters have started empty and any replica reports an applied command, the fence stays, and `cluster status`
says why. The operator restores a disk or runs `cluster force-recover`.

Three emptied replicas of a shard that had never moved even created it again, since its placement still named them as
initial voters. `FoundedGroups` now ends that a few seconds after the group's first election.

Restored disks are [a separate fix](L3-L4-H10-H2-restored-or-current-disk.md).

**Cost.** The group also waits when the third replica is current, since nothing proves that.

**Tests.** `OutdatedReplicaTest.twoEmptiedVotersWaitForTheOperator` failed with the fix disabled.
`RecoveryIT.shardWhoseReplicasAreAllEmptiedIsNotCreatedAgain` covers the second part, and failed with it disabled.
`two_emptied_disks_lose_mail_silently.py` exits with 0.
