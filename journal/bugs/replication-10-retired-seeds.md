# replication-10: discovery fails once the initial nodes are replaced

**Found by** an independent tester (a model), area replication.

**How it showed.** With both other initial nodes replaced, an emptied node never rejoined. With all three replaced, their
emptied machines created a second cluster, through which a front-end answered 550 for existing mailboxes.

**Cause.** A node without a topology asked only the initial nodes. A front-end kept a leader that its newer map lacked.

**Fix.** Each member offers its topology to a random member twice a second, and the coordinator's hosts offer it to removed
seeds. Several initial nodes create a cluster only after 3 s without an offer. A front-end forgets an unlisted leader.

**The rest.** Emptied initial nodes that the running cluster cannot reach have the same files, configuration and messages as
at a first start. Release 0.3.0 declined an explicit creation step, because it "would break every deployment". That was wrong:
an existing cluster has a stored topology, so only a new installation gets one more step. Release 0.4.0 adds `cluster init`.

| Option | Verdict |
| --- | --- |
| A configuration key that permits creation | Rejected: a reimaged machine gets the same file. |
| Fail a repeated `cluster init` | Rejected: a client repeats a request whose answer was lost. A member answers `created: false`. |
| Send the request to every initial node | Not needed: they ask each other every 100 ms, and concurrent requests compute the same topology. |
| Refuse whenever a node has replicas and no topology | Chosen, but alone it would strand a one-node cluster with a damaged `topology.pb`, which 0.3.0 repaired by "creating" the cluster again. That node still does so. |

**Cost.** Creating a cluster of several nodes takes 3 s longer. A removed seed's address gets two calls a second from each
host of the coordinator.

**Tests.** `cut_off_initial_nodes_create_second_cluster.py` fails on 0.3.0. `ClusterInitializerTest` and `ClusterInitIT` cover the command.
`TopologyDiscoveryTest.removedInitialNodesTakeTheOfferedTopology` failed without the offers.
`retired_initial_nodes_break_discovery.py` exits with 0 in both scenarios. No test covers the front-end's part alone.
