# fence-2: a pause of the survivor after the verification still ends a discard

**Found by** an independent tester (a model). It is the case that [the fix for a pause](discard-ends-at-a-pause.md) left unchanged.

**How it shows.** The survivor pauses for 2 s while a conflicting replica writes its kept data. `cluster force-recover` reports the replicas as discarded, but they stay conflicting, and the shard defers mail until the command is repeated.

**Cause.** `DiscardOrder.isLeaderLost` sends one probe, and `ReplicaSupervisor` gives up the discard if it fails.

**Test.** `history/fence_pause_before_erasure_ends_discard`. Open.
