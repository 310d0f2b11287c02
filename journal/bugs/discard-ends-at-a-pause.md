# A pause of the survivor ends the discards of a forced recovery

**Found by** `fault-tests/run campaign --seed 1801` with nine kinds of restart and recovery, on a machine with a load average of 200.

**How it showed.** After `cluster force-recover`, shards deferred mail for over 2 minutes (`SERVICE_RESUMES`). Their second replica stayed conflicting, which only a repeated command ends.

**Cause.** A discarded replica asked the survivor once to verify its copy. The survivor was silent for a second, so the transport failed that call, and nothing repeated it.

**Fix.** `DiscardOrder` repeats the request up to 60 times, 250 ms apart, while the survivor is silent. A closed port, a damaged copy and a later command still end it at once.

**The last probe** before the erasure failed for the coordinator in that run. It holds the lock that a forced recovery from this replica needs, so it is not repeated.
The replica keeps its history and starts the order again, outside the lock and with a new verification, as a repeated command would.

**Cost.** If the survivor is frozen for good, the command reports the unconfirmed discard later.

**Tests.** `ConflictingHistoryTest.discardContinuesAfterTheSurvivorWasSilent` failed without the fix. `discardContinuesAfterTheSurvivorHasMissedTheLastProbe` has the last probe.
