# witness-1: A disk from before a forced recovery serves old mail (open)

Found by an independent tester (a model). After an undeclared restore of such a disk, the shard serves without acknowledged mail,
although the backup and a front-end have seen later writes. `disk mark-restored` is the documented precaution.

- **Cause:** `WitnessedCommits.getEntry` considers only the epoch of the replica's own last entry.
- **Proposed fix:** [witness-later-epoch.patch](../patches/witness-later-epoch.patch) also counts entries that follow more forced
  recoveries. It is not merged, because it changes elections and no fault campaign has run with it.
- **To check before merging:** a further forced recovery of that disk, whose epoch can be below the witnessed one; a replica that returns
  after a recovery and reports the later entry as committed; and two recoveries with the same count, which the patch does not distinguish.
- **Tests:** `WitnessedCommitsTest` in the patch, and `tests/bug-tests/history/witness_disk_from_before_recovery_serves_old_mail.py`, an
  expected failure.
