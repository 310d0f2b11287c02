# `cluster add-node --zone` was acknowledged without effect (manual-5)

**Found by** an independent tester (a model), area manual.

**How it showed.** An initial node that was removed and added to another zone kept its previous zone. So did a node that was still a member.

**Cause.** Each heartbeat restores the zone of the node's own configuration, and adding a member only ends its drain.

**Fix.** `ClusterRoutes.checkNodeAgrees` asks the node, and refuses another zone than its configured or current one.
A node that is not running cannot be asked, and its configured zone applies when it starts.

**Test.** `PlacementIT.additionIsRefusedIfItContradictsTheNode` failed without the fix, at its check of manual-6, which precedes that of a member's zone.
`operator/added_node_keeps_previous_zone` passes.
