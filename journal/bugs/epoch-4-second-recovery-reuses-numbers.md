# A recovery from a replica that missed another reused its numbers (epoch-4)

**Found by** an independent tester (a model), area recovery epochs.

**How it showed.** `discard;` and `keep;` both became version 10001. The coordinator showed `keep;`, and the shard discarded mail. Operations and undos share that numbering.

**Cause.** Both recoveries started from the same state and had the count 1, so they skipped to the same number.

**Fix.** From feature level 3, the numbers after a recovery also exceed the time of its first command, in epoch milliseconds.
A random skip was rejected: the highest filter version is active and undos are sorted by number, so the later recovery needs the higher numbers.

**Cost.** These numbers have 13 digits. `InteractionFlags` stores 20 bits of an undo's number, so about one pair in a million of undos on both sides of a recovery is equal there.
If a wrong clock reverses the order of the two recoveries, the earlier one's filter becomes active at its adoption, and `filter list` shows that.

**Tests.** `CommandsTest.recoveryFromAReplicaThatMissedAnotherRecoveryUsesHigherNumbers` failed without the fix. `second_recovery_reuses_filter_version.py` passes.

**Equal recovery counts,** by reading. The pause check compares counts of one log, in which they rise, so it is not affected.
`isCaughtUpAfter` cannot order two histories with equal counts. Its callers then compare times, which is right unless a clock was wrong as well.

**A lower recovery count.** A replica that had missed two recoveries gave its new commits a lower count than a shard's old gap, so their ranges ended at that gap.
A catch-up now lowers the gaps' counts to the coordinator's. `ForcedRecoveryTest.commitOfACoordinatorThatMissedTwoRecoveriesKeepsItsRange` failed without that; no script covers it.
A commit that reaches the shard before that catch-up still ends at the gap.
