# runbook2-2: A local cluster does not serve after its first storage nodes are replaced

Found by an independent tester (a model). After `add-node`, `drain-node`, `remove-node` and `down`, `cluster up` did not return, and no front-end served.

- **Cause:** `cluster remove-node` leaves the removed node as the only entry of the front-ends' generated `cluster.storage_nodes`.
- **Test:** `history/runbook2_local_cluster_loses_its_seeds.py`.

[Fixed](runbook2-1-to-5-incident-commands.md).
