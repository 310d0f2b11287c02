# tools-2: the disk of an earlier installation passes for current

**Found by** an independent tester (a model), area tools.

**How it showed.** A cluster was emptied and created again from the same files. One node later got a disk of the first
installation, led, and served the trial's mail. Deleting that mail by UID removed 7 acknowledged emails on its peers.

**Cause.** `cluster_id` is a hash of the configuration, and both logs used the same terms and indexes.

**Fix.** From feature level 3, the coordinator adds a random `installation_id` to the topology. The fence ignores a replica
of another installation, so the two never vote together, and nodes ignore its topology. `InstallationCheck` stops the
replicas of a node that its peers outvote, and `cluster status` names it. A replica that no voter has answered no longer
reports its term to a leader, which it would depose.

A disk that 0.2.0 wrote last has no id. But the id is assigned only after every member has reported a topology that requires
level 3. A member without such a topology therefore holds an old copy or another installation's data, and is treated as foreign.
Before the level has risen, no id exists and such a disk still passes for an old copy, as in 0.2.0.

**Cost.** A starting node serves no shard map until it has asked its peers once, which takes up to 2 s if one hangs. A node
that is restored from before the upgrade does not catch up until its directory is emptied.

**Tests.** `ConflictingHistoryTest.diskOfAnEarlierInstallationStaysFenced` and the store's case of `InstallationCheckTest`
failed with their checks disabled, as did the two cases there with a topology of 0.2.0.
`released_disk_of_other_installation_replaces_mail.py` exits with 0; before the fix, that disk stopped the shard.
`disk_of_earlier_installation_replaces_mail.py` exits with 0.
