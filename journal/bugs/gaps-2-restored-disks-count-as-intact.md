# gaps-2: `force-recover` calls a recovery from restored disks lossless

**Found by** an independent tester (a model), area forced recovery, and in a trial of the restore's detection.

**How it showed.** Two disks were restored, and the shard waited. The plan said `lossy: false`, so the folders kept their
UIDVALIDITY although an acknowledged email was gone and an expunged UID was back.

**Cause.** The plan counted every undamaged replica with a log towards an intact majority.

**Fix.** A replica reports whether it started empty or restored and has not caught up. Such a replica does not count.

**Tests.** `RecoveryRoutesTest.restoredReplicaIsNoPartOfAnIntactMajority` failed without the fix, and `RestoredDiskTest` checks
the report. The tester's `recovery_from_restored_disks_keeps_uid_validity.py` exits with 0.
