# fence-2: a pause of the survivor after the verification still ends a discard

**Found by** an independent tester (a model). It is the case that [the first fix for a pause](discard-ends-at-a-pause.md) left unchanged.

**How it shows.** The survivor pauses for 2 s while a conflicting replica writes its kept data. `cluster force-recover` reports the replicas as discarded, but they stay conflicting, and the shard defers mail until the command is repeated.

**Cause.** `DiscardOrder.isLeaderLost` sends one probe, and `ReplicaSupervisor` gives up the discard if it fails.

**Fix.** The replica keeps its history and starts the order again, with a new verification.

**Tests.** `history/fence_pause_before_erasure_ends_discard`. `ConflictingHistoryTest.discardContinuesAfterTheSurvivorHasMissedTheLastProbe`.
