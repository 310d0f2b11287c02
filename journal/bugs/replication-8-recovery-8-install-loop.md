# replication-8 and recovery-8: a leader change during an install starts a loop

**Found by** two independent testers (models), areas replication and recovery.

**How it showed.** The leader stopped just as a replica finished downloading its checkpoint. A move then stalled for over
150 s; with the old leader down, the shard accepted no mail.

**Cause.** The new leader's checkpoint was older. The follower accepted the offer as already done, then refused the entry
after it, because it no longer knew the term of its predecessor. The leader only ever goes back, so it offered again.

**Fix.** A follower treats a predecessor that its checkpoint includes as matching: it is committed, so every leader has it.
The checks for a conflicting history come first.

**Cost.** The leader sends the entries between the two checkpoints, which the follower skips.

**Tests.** `OutdatedReplicaTest.entryBelowTheFollowersCheckpointMatches` failed with the fix disabled.
`leader_change_during_install_stalls_replica.py` and `leader_stop_during_install_stops_shard.py` exit with 0.
