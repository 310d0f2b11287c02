# A lost snapshot or filter got too late a position (salvage-3)

**Found** by an independent tester (a model), area recovery.

**How it showed.** `--cancel-client --until POINT` cancelled a write that followed the recovery which had lost the point.

**Cause.** The shard did not know when a point was created, so it used its last gap, which is wrong after a second recovery.
An adopted filter arrives after the catch-up, and got no gap position at all.

**Fix.** From level 3, snapshots and filters carry the time at which the coordinator accepted them. Shards store it and report it for an adoption.
A lost point gets the first gap after that time. If a wrong clock hides that gap, a snapshot and a catch-up's filter still get the last one.

**Tests.** All four cases of `ForcedRecoveryTest.cancellationUntilALostPointEndsAtTheFirstRecoveryAfterIt` failed with the fix disabled.
The three scenarios of `lost_until_point_follows_later_writes.py` pass.
