# runbook2-2: A local cluster does not serve after its first storage nodes are replaced

Found by an independent tester (a model). After `add-node`, `drain-node`, `remove-node` and `down`, `cluster up` did not return, and no front-end served.

- **Cause:** `cluster remove-node` leaves the removed node as the only entry of the front-ends' generated `cluster.storage_nodes`.
- **Test:** `history/runbook2_local_cluster_loses_its_seeds.py`.

[Fixed](runbook2-1-to-5-incident-commands.md).

**A second cause** showed when [the sole voter's 5 s rule was removed](H10-abandoned-replicas-serve-old-mail.md). The last storage node also had the removed node as a seed.
A placement on one node may be a restored copy from before the cluster grew, so that node waits for every seed after a restart.
`cluster remove-node` now makes the last storage node of a local cluster its own only seed, as in a cluster that was created with one node. The fence is unchanged.
An operator of `mailrewind server` nodes edits that list, as the scaling guide now says. Test: `ClusterDirectoryTest.storageNodeKeepsItsSeedsUntilItIsTheLastOne`.
