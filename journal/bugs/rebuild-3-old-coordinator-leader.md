# A coordinator leader of 0.2.0 ended the skipping of lost numbers (rebuild-3)

**Found** by an independent tester (a model), area recovery.

**How it showed.** After a second recovery, a new filter got the version of a lost one, and the shard ignored it.

**Cause.** That leader logged the whole epoch as the number of recoveries, so every later number was lower.

**Fix.** From level 3, the random bits of the stored value are dropped before the comparison.

**Tests.** `CommandsTest.secondRecoverySkipsNumbersAfterAnEarlierReleaseLoggedTheFirst` failed with the fix disabled. `old_coordinator_leader_disables_number_skip.py` passes.

**A review by a second model** found that a second recovery *before* level 3 still skipped nothing until the level rose. A leader now logs its whole epoch
if the stored value is one, which 0.2.0 applies alike. At level 3 both values are reduced to counts. Below it, such a recovery skips up to 1.3 billion numbers.
`secondRecoveryDuringAnUpgradeSkipsNumbersOnce` failed with that disabled. The case was not run on real processes.
