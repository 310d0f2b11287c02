# proof-4: conflicting replicas pass for an intact majority

**Found by** an independent tester (a model) of forced recovery.

**How it showed.** A shard was recovered from storage3, which then acknowledged an email. The other two nodes returned as
conflicting, and storage3 was lost before they were discarded. The next `cluster force-recover` planned `lossy: false`. The email
was gone, and UIDVALIDITY fell back to its first value.

**Cause.** `RecoveryRoutes.isMostCurrentOfIntactMajority` counted conflicting replicas as intact, because they are not damaged.

**Fix.** Any conflicting replica makes the plan lossy. Leaving them out of the count would not suffice: the leader of a forced
recovery acknowledges entries alone, so no majority of the old history proves that nothing is lost. Clients therefore download
their mail again even if the other history had acknowledged nothing.

**The rest, in 0.4.0.** Replicas that never met the other history have no record of it. In `lost_survivor_gives_no_warning.py` their majority
got `lossy: false`, and UIDVALIDITY fell from 1799565697 to 1799498408. Now any unreachable, empty or damaged replica makes a plan lossy.
`cluster resume` covers the harmless case, so the fault campaign's recovery from two of three replicas uses that.

A lossy plan alone does not keep UIDVALIDITY from falling: both recoveries added a random 2^16 to 2^17 to nearly the same base, so the second
was lower about half of the time.

| Skip | Verdict |
| --- | --- |
| A constant above the clock | Rejected: after a resume or an import a mailbox's values are ahead of the clock, and both recoveries would give the *same* one. |
| A constant, and the seconds since the last renewal | Chosen. It rises with time from any base. The first renewal counts from 2025, which uses 32 million values per year of about 2,500 million. |

**Limits.** [proof-5](proof-5-unwitnessed-renewal.md) covers a history of which no replica has a trace.

**Test.** `RecoveryTest.anyConflictingOrUnreachableReplicaMakesTheRecoveryLossy` and
`bug-tests/recovery/recovery_from_conflicting_majority_is_not_lossy.py` failed without the fix and pass with it.
