# replication-2: a lagging voter deadlocks a restarted shard

**Found by** an independent tester (a model), area replication.

**How it showed.** After a restart, the leader needed a voter that lacked 20 MB. The shard had no serving leader for good.

**Cause.** The leader's first entry commits only when the follower holds the whole log. Until then the follower can apply
nothing, and it refused entries once its unapplied ones filled their memory bound.

**Fix.** At the bound, a replica that has applied everything committed drops its synced entries from memory, and reads
them from the disk later. A replica with committed entries left to apply still refuses, which keeps the backpressure.

**Cost.** Those entries are read once more.

**Tests.** `OutdatedReplicaTest.voterCatchesUpByMoreThanItsMemoryBoundBeforeTheFirstCommit` failed with the fix disabled.
`lagging_voter_deadlocks_shard.py` exits with 0 in both scenarios.
