# A replica and its copy outvoted the correct one (L5)

**Found by** reasoning, when the comparison was built (journal/design/replica-comparison.md).

**How it showed.** A replica with a wrong row served as the source of another one's rebuild. The two then agreed, and the
comparison erased the third, correct replica.

**Cause.** `ConsistencyChecker` counted every voter's digest as an independent vote.

**Fix.** Installing a checkpoint leaves a `CopyMarker` among the rows. It holds the key up to which all three voters have
since agreed, so it survives restarts and leader changes in a pass that takes days. Beyond that key the replica's digest
outvotes nobody, and the mismatch only alerts. The leader uses two new RPC methods; a peer of release 0.2.0, which lacks
them, does not count.

**Cost.** After a download or a reset, until one pass has agreed, and during the upgrade, a replica that differs from both
peers is not rebuilt automatically. Each agreeing range costs three small calls.

Release 0.2.0 wrote no marker, so a database without one counts as a copy unless it is the replica's first generation.

**What remains.** An error that all replicas share is invisible. No comparison can find it, since it has only those replicas
to compare; `error_in_all_replicas_is_invisible.py` shows that. The files of that script's cluster
are valid for a client that appended the changed bytes, and these must be served. A pass takes 6 days per TB at the default rate.

**The coordinator** was not compared at all. Each replica now answers a status probe with a SHA-256 of its state, and `cluster status` names
those that differ at one index. The digest omits audit texts, stored refusals and an undo's bookkeeping: a replica that starts from an
earlier release's checkpoint may hold others than one that applies the same log anew. Nothing is rebuilt, because this state has no
copy marker, and there is no alert. Each probe costs one serialization of the state. `CoordinatorStateMachineTest` and
`ClusterDiagnosisTest` cover the two halves; no real cluster with differing replicas was run.

**Tests.** `ReplicatedShardTest`: `replicaAndItsCopyDoNotOutvoteTheThird`, `copyVotesOnceAllReplicasHaveAgreedOnItsRows`.
The first failed with the vote's independence ignored, and the second with the confirmation switched off, and with a missing marker
taken for a confirmation.
