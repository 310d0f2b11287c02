# final-1: a recovered coordinator halts its replica on 0.4.0

- **Found by:** an independent tester (a model). The fix of fence-1 caused it.
- **Symptom:** during an upgrade of a cluster that is older than its retention, a recovered coordinator adopts a snapshot from a shard. Its replica on 0.4.0 halts at the unknown field 491 of `CatchUpStatus`.
- **Cause:** `GapService.readStatus` sets `horizon_ms` at every feature level, and `CatchUpTask.createResult` copies it into the logged command.
- **Test:** `recovery/final_adoption_halts_old_coordinator_replica.py`.

Fixed before the release: the shard sets the field only from level 5, and the coordinator never logs it. See [fence-1](fence-1-catch-up-omits-pending-snapshot.md) for the unit tests.
