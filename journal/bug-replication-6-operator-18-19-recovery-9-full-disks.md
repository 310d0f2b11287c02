# Full disks went unreported and stopped shards (replication-6, operator-18, operator-19, recovery-9)

**Found by** three independent testers (models), in the areas replication, operator and recovery.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Status was healthy while one or all disks were full | A node reported no disk state | `NodeReport.disk_shortage` is a problem, and unhealthy if the node has replicas |
| After a restart of another node, the shard never accepted mail again | The leader demoted the absent voter, which only the full one could commit | No demotion unless a quorum of the others has space |
| After a leader change on full disks, the shard served no read | The followers refused the entries that a new leader must commit first | They accept 32 MiB of earlier terms per node, above a quarter of the reserve or 128 MiB |
| A dead node's replicas were placed on a full node | Placement ignored space | A node below its reserve is no destination |

**Cost.** A rolling restart waits while a node is below its reserve. A dead voter stays a voter while another one is.

**What remains.** A move is not redirected if its destination fills up after the move has begun; status now names that node.
The script of operator-18 still exits with 1. The shard now has a leader, `LOGIN` and `EXAMINE` work, and status names the
disks. But its `FETCH` includes an email that no client has seen, and gets `NO [UNAVAILABLE]`. Presumably the command that
marks it as shown is refused; that was not traced.

**Tests.** `ClusterDiagnosisTest.clusterIsUnhealthyWhileANodeIsBelowItsDiskReserve`, `FullNodePlacementTest`, and in
`RecoveryTest`: `voterIsNotDemotedInFavourOfOneWithAFullDisk`, `newLeaderServesReadsAlthoughItsOnlyFollowerIsFull`.
Each failed without its fix. The scripts of the other three bugs exit with 0.
