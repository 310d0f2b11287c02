# replication-3 and replication-9: recovery ignores what a database has applied

**Found by** an independent tester (a model), area replication.

**How it showed.** The only current replica had a cut log and an intact database. `cluster force-recover` preferred a stale
replica. With the log zeroed to its end and a second disk emptied, the stale replica was even elected by itself. 20 of 23
acknowledged emails were lost each time.

**Cause.** Status and fence used only the log's last entry. The state knows its index but not its term, and an index
alone cannot be compared with a long stale tail.

**Fix.** `CommitHistory` stores the position of the last applied command, and the start of each recent term, outside the
log. Every report carries that position or the state's, and it raises the log floor, also under `cluster resume`. A
replica whose state is ahead of its log reports the state's position to `force-recover`, and is marked as damaged.

The first design synced a term before each term's first command. Writing the whole position after each batch needs no sync
on the apply thread, since every version of the file is true, and it also covers a state that lost its unflushed writes.

Release 0.2.0 ignores the file. If it replaces a replica's history after a forced recovery, the file and the `conflicting` marker
would cause a false conflict after the next upgrade. A log of a later epoch than the file therefore clears both;
`OutdatedReplicaTest.positionsOfAHistoryThatAnEarlierReleaseReplacedAreNoConflict` failed without that.

**Cost.** One 500-byte write without a sync per applied batch; not measured.

**Tests.** `OutdatedReplicaTest.appliedCommandKeepsAStaleLogFromLeading` and `statusOfACutLogIncludesTheState` failed with
the fix disabled, and the model check in `RecoveryFenceTest` finds the second loss without it.
`fence_ignores_applied_state.py` and `force_recover_picks_stale_replica.py` exit with 0.
