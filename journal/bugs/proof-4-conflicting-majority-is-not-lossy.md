# proof-4: conflicting replicas pass for an intact majority

**Found by** an independent tester (a model) of forced recovery.

**How it showed.** A shard was recovered from storage3, which then acknowledged an email. The other two nodes returned as
conflicting, and storage3 was lost before they were discarded. The next `cluster force-recover` planned `lossy: false`. The email
was gone, and UIDVALIDITY fell back to its first value.

**Cause.** `RecoveryRoutes.isMostCurrentOfIntactMajority` counted conflicting replicas as intact, because they are not damaged.

**Fix.** Any conflicting replica makes the plan lossy. Leaving them out of the count would not suffice: the leader of a forced
recovery acknowledges entries alone, so no majority of the old history proves that nothing is lost. Clients therefore download
their mail again even if the other history had acknowledged nothing.

**Limit.** Replicas that never met the other history have no record of it, so their majority still counts as intact.

**Test.** `RecoveryRoutesTest.anyConflictingReplicaMakesTheRecoveryLossy` and
`bug-tests/recovery/recovery_from_conflicting_majority_is_not_lossy.py` failed without the fix and pass with it.
