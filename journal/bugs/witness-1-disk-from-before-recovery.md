# witness-1: a disk from before a forced recovery served old mail

**Found** by an independent tester (a model). After an undeclared restore of such a disk, the shard served without acknowledged mail,
although the backup and a front-end had seen later writes.

**Cause.** `WitnessedCommits.getEntry` considers only the epoch of the replica's own last entry.

**Fix.** An entry of another epoch with at least as many recoveries gives a fenced replica a log floor that no log of its own epoch reaches.

A first patch used that entry itself as the floor, for every replica. It failed in three ways:

| Case | Now |
| --- | --- |
| Two recoveries with the same count are ordered by random bits, so the entry can be below the old log. | The floor is the last term of the replica's own epoch. |
| The operator abandons the survivor, and a replica of the old history restarts with the stale entry. | The evidence does not count while a leader of the replica's epoch sends heartbeats. |
| Unfenced replicas stopped without a reason in the status. | It applies only behind the fence, and only to a disk that may be a copy. A continuous replica just takes no [shortcut](H10-two-restarts-and-long-stop.md). |

A further forced recovery does not skip the witnessed count. That would make every discarded replica write all its mail to files, as for a recovery without a gap.

**Cost.** Replicas that a recovery has abandoned, and that return after a reboot or 5 minutes, need a forced recovery instead of `cluster resume` while a witness
remembers the survivor. So does a recovered group that reboots before the backup has its new run, if the last run has as many recoveries.

**Tests.** `RestoredDiskTest.diskFromBeforeAWitnessedRecoveryWaitsForAnother` and `replicaRejoinsALeaderOfItsEpochDespiteAWitnessedRecovery`;
`history/witness_disk_from_before_recovery_serves_old_mail.py`.

## A front-end's polls missed the restored nodes

**Found** as a lead by an independent tester (a model). A front-end polled one random node per interval, or eight after a silence. Of 40 nodes, it
missed a given one in most starts. It now polls every node once per second without the entries, and every silent node in each interval with them. Its own entries
are also at most a second old, instead of ten. **Cost:** one small call per second for each pair of a front-end and a storage node. **Test:** `ShardMapPollerTest`.
