# replication-10: discovery fails once the initial nodes are replaced

**Found by** an independent tester (a model), area replication.

**How it showed.** With both other initial nodes replaced, an emptied node never rejoined. With all three replaced, their
emptied machines created a second cluster, through which a front-end answered 550 for existing mailboxes.

**Cause.** A node without a topology asked only the initial nodes. A front-end kept a leader that its newer map lacked.

**Fix.** Each member offers its topology to a random member twice a second, and the coordinator's hosts offer it to removed
seeds. Several initial nodes create a cluster only after 3 s without an offer. A front-end forgets an unlisted leader.

**Still open.** Emptied initial nodes that the running cluster cannot reach have the same files, configuration and messages as
at a first start, which must create a cluster. Only an explicit creation step could tell them apart, and it would break every
deployment that follows the released manual. Their cluster has another installation id, so its replicas do not mix.
`cut_off_initial_nodes_create_second_cluster.py` shows it.

**Cost.** Creating a cluster of several nodes takes 3 s longer. A removed seed's address gets two calls a second from each
host of the coordinator.

**Tests.** `TopologyDiscoveryTest.removedInitialNodesTakeTheOfferedTopologyInsteadOfCreatingOne` failed with the fix disabled.
`retired_initial_nodes_break_discovery.py` exits with 0 in both scenarios. No test covers the front-end's part alone.
