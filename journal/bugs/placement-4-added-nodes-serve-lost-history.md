# Nodes whose addition was lost kept serving the lost history (placement-4)

**Found by** an independent tester (a model), area placement.

**How it showed.** Two nodes that the recovered coordinator did not know returned with a quorum of their own. Two front-ends then acknowledged
mail in two histories, and no status named a conflict.

**Cause.** A topology was offered only to its members and the initial nodes, and an offer of an older one had no effect.

**Fix.** A node answers an offer from before a recovery with an offer of its own. Until the two sides reach each other, both still serve.

**Tests.** `TopologyDiscoveryTest.unknownNodeOfALostHistoryIsOfferedTheRecoveredTopology` and `added_nodes_serve_lost_history.py`.
The first fails without the fix, and both pass.
