# replication-1 and recovery-4: a restored sole voter asks nobody

**Found by** two independent testers (models), areas replication and recovery.

**How it showed.** A node was restored from a backup of the time when it was the only voter: before a one-node cluster
grew, or just after `cluster force-recover`. It elected itself, served old mailboxes, and then outbid the real group.
104 and 10 acknowledged emails were lost, with a healthy status.

**Cause.** The fence waits for the other voters of the replica's configuration, and there were none.

**Fix.** A sole voter waits for its learners and for all hosts of its placement. If the placement has one node, the hosts
include every node in `cluster.storage_nodes` that has not yet been asked for a newer topology. `cluster status` names
the nodes, and `cluster resume` ends the wait.

If the configuration file is restored too and lists only the node itself, it has nobody to ask. It then
[recognizes the restore](L3-L4-H10-H2-restored-or-current-disk.md) unless its machine has rebooted. Otherwise it waits
3 s before it starts its replicas, and takes the topology that the coordinator's hosts offer to the oldest member.

**What does not work.** The earlier procedure for the second node, which restarts the first before the second runs, cannot
be kept: that restart finds exactly the files that a restore would.

**Still open.** After a reboot, with the one-seed configuration and no other node running, the node has the same inputs as a
one-node cluster that restarts, and that must serve. `one_node_backup_serves_old_mail.py --scenario cold-start` shows it; the
other two scenarios exit with 0. The one with running peers is a race, which one run before the fix also passed.

**Cost.** The second storage node must run before the first restarts. A survivor that restarts before it has peers again
waits for its hosts or for `cluster resume`. A one-node cluster starts 3 s later after a reboot or a stop of over 5 minutes.

**Tests.** `OutdatedReplicaTest.restoredSoleVoterWaitsForItsHosts` and `soleVoterResumesWithoutItsHosts` failed with the
rule disabled. `restored_survivor_loses_mail.py` exits with 0. So does `restored_sole_voter_loses_mail.py` in both
scenarios, with its set-up changed to the new procedure and its checks unchanged. `PlacementIT.soleFounderRestoredFromBeforeTheGrowthWaitsForItsSeed` covers
the seeds' part, and failed with it disabled. `TopologyDiscoveryTest.soleNodeAdoptsTheTopologyOfAnOfferingNode` failed
with offers ignored.
