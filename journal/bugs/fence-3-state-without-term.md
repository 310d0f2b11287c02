# fence-3: `force-recover` passes over a database whose Raft directory is lost

**Found by** an independent tester (a model), in a review of the fix of replication-3.

**How it showed.** The only current replica had lost `raft/`, and its database was intact. The plan chose a stale replica,
and 20 of 23 acknowledged emails were lost.

**Cause.** The log and the file of committed positions were both gone, so the state's position had term 0, and the choice
compared terms first.

**Fix.** Replicas report their state's index. Within the latest epoch, a log that ends before another replica's state ranks
last, whatever its term. The fence had the same gap: it now combines such an index with the latest committed term reported.

An index alone cannot outrank a stale replica whose unacknowledged tail reaches it. So `AppliedTermFile` also keeps the last
applied term beside the rows, and a replica without a log reports that. A database that has applied no command under this
release has no such file.

**Cost.** One small write per term.

**Tests.** `RecoveryRoutesTest` and `RecoveryFenceTest.stateWithoutATermStillRaisesTheLogFloor` failed with the fix disabled, and
`OutdatedReplicaTest.stateKeepsItsTermWithoutTheRaftDirectory` without the term's file.
`force_recover_ignores_state_without_term.py` exits with 0.
