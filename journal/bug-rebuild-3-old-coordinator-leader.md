# A coordinator leader of 0.2.0 ended the skipping of lost numbers (rebuild-3)

**Found** by an independent tester (a model), area recovery.

**How it showed.** After a second recovery, a new filter got the version of a lost one, and the shard ignored it.

**Cause.** That leader logged the whole epoch as the number of recoveries, so every later number was lower.

**Fix.** From level 3, the random bits of the stored value are dropped before the comparison.

**Tests.** `CommandsTest.secondRecoverySkipsNumbersAfterAnEarlierReleaseLoggedTheFirst` failed with the fix disabled. `old_coordinator_leader_disables_number_skip.py` passes.
