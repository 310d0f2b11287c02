# replication-7 and recovery-10: a node that cannot serve reports ready

**Found by** two independent testers (models), areas replication and recovery.

**How it showed.** `/readyz` was 200 throughout a checkpoint download after a pause, and while the log's syncs hung on a node
that led nothing. After a failed log sync it was 200 now and then, and the status healthy, which ends a rolling restart's wait.

**Cause.** Readiness tested only the fence, which is raised only at a start, and ignored a replica's failure. A replica
whose log write had failed was restarted, and looked well until its next write.

**Fix.** The leader's heartbeat tells a replica that it has no vote, needs a checkpoint or lacks over 1,000 entries. Such a
replica is not ready, nor is one with a failure. Once the shared log has failed, all replicas of the node halt.

**Cost.** A restarted node that was demoted becomes ready only after its promotion.

**Tests.** `RecoveryTest.demotedReplicaKnowsThatItIsCatchingUp` and `replicaStaysOutOfServiceAfterAFailedLogWrite` failed with
the fixes disabled. `readyz_ignores_replica_state.py` exits with 0 in both scenarios, and `failed_log_write_flaps_replica.py`
too. Only those scripts cover the last step from the replica to `/readyz`.
