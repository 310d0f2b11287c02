# Full disks went unreported and stopped shards (replication-6, operator-18, operator-19, recovery-9)

**Found by** three independent testers (models), in the areas replication, operator and recovery.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Status was healthy while one or all disks were full | A node reported no disk state | `NodeReport.disk_shortage` is a problem, and unhealthy if the node has replicas |
| After a restart of another node, the shard never accepted mail again | The leader demoted the absent voter, which only the full one could commit | No demotion unless a quorum of the others has space |
| After a leader change on full disks, the shard served no read | The followers refused the entries that a new leader must commit first | They accept 32 MiB of earlier terms per node, above a quarter of the reserve or 128 MiB |
| A dead node's replicas were placed on a full node | Placement ignored space | A node below its reserve is no destination |

**Cost.** A rolling restart waits while a node is below its reserve. A dead voter stays a voter while another one is.

**A second round** closed what these fixes had left.

| How it showed | Cause | Fix |
| --- | --- | --- |
| operator-18: the first `FETCH` of an email got `NO [UNAVAILABLE]` | It logs that the email was shown, and below half of the reserve every command was refused | Such commands, and the coordinator's, are logged down to a quarter of the reserve or 128 MiB |
| recovery-9, by reading: a move continued to a node that had filled up, or had space above its reserve but not for the checkpoint | Only a new move looked at space | The move is redirected. A node that has refused a checkpoint is no destination for an hour, or until that checkpoint would fit |

Below that last limit a first fetch is still refused: an undo must know what was shown, so it cannot be answered without its entry.

**Tests.** `ClusterDiagnosisTest.clusterIsUnhealthyWhileANodeIsBelowItsDiskReserve`, `FullNodePlacementTest`, and in
`RecoveryTest`: `voterIsNotDemotedInFavourOfOneWithAFullDisk`, `newLeaderServesReadsAlthoughItsOnlyFollowerIsFull`.
Each failed without its fix, and so did `FullDiskTest.exhaustedDisksCommitOnlyCriticalCommands`. So did
`ProposerTest.exhaustedDiskAcceptsOnlyTheCommandsOfReads` and `FullNodePlacementTest.moveIsRedirectedWhenItsDestinationFillsUp`.
The scripts of all four bugs exit with 0.
