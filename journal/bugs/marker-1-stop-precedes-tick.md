# Two replicas that stop just after their group's creation count as emptied (marker-1)

- **Found by:** a full test run, in which `ReplicatedShardTest.noReplicaIsRebuiltIfAllThreeDiffer` timed out. A loop over that test repeated it twice in about 300 runs.
- **Symptom:** the shard has no leader, and says that two voters have lost their data, although their logs are complete.
- **Cause:** a new replica is marked as started empty, and only the first tick after its fence lifts clears that marker. Both replicas stopped before that tick.
- **Fix:** a graceful stop clears the marker of an unfenced replica. Two crashes within that tick still make the shard wait for an operator.
- **Test:** `ReplicatedShardTest.replicaThatStopsJustAfterItsFenceLiftsRestartsComplete` failed in 1 of 10 runs without the fix, and in none of 40 with it.
