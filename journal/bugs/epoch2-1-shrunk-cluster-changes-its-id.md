# epoch2-1: a shrunk cluster changes its id when its last node loses its topology file

**Found by** an independent tester (a model), in the fix of runbook2-2 that makes the last storage node of a local cluster its own seed.

**How it shows.** storage2 replaces storage1, and then loses `cluster/topology.pb`. Mail flows and the status is healthy, but an added node never joins.

**Cause, by reading.** As its own only seed, the node computes an initial topology with a new cluster id (`ClusterInitializer.isSoleNodeWithReplicas`), and `TopologyStore` then ignores the coordinator's.
Before that fix the node would not have served at all, so the fix stays.

**Test.** `history/shrunk_cluster_changes_its_id`. Open: it was found just before the release, and no fix was tried.
