# A replica and its copy outvoted the correct one (L5)

**Found by** reasoning, when the comparison was built (journal/replica-comparison.md).

**How it showed.** A replica with a wrong row served as the source of another one's rebuild. The two then agreed, and the
comparison erased the third, correct replica.

**Cause.** `ConsistencyChecker` counted every voter's digest as an independent vote.

**Fix.** Installing a checkpoint leaves a `CopyMarker` among the rows. It holds the key up to which all three voters have
since agreed, so it survives restarts and leader changes in a pass that takes days. Beyond that key the replica's digest
outvotes nobody, and the mismatch only alerts. The leader uses two new RPC methods; a peer of release 0.2.0, which lacks
them, does not count.

**Cost.** After a download or a reset, until one pass has agreed, and during the upgrade, a replica that differs from both
peers is not rebuilt automatically. Each agreeing range costs three small calls.

**What remains.** A bug that all replicas share is invisible, the coordinator is not compared, and a pass takes 6 days per
TB. A copy that 0.2.0 made has no marker.

**Tests.** `ReplicatedShardTest`: `replicaAndItsCopyDoNotOutvoteTheThird`, `copyVotesOnceAllReplicasHaveAgreedOnItsRows`.
The first failed with the vote's independence ignored, and the second with the confirmation switched off. The bug has no script.
