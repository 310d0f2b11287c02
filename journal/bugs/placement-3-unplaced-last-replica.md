# A shard's last replica cannot be recovered once the topology omits it (placement-3)

**Found by** an independent tester (a model), area placement. **Open.**

**How it showed.** The coordinator was recovered alone from an outdated node. A returning node without data brought a later placement, whose hosts
were all lost. `cluster force-recover` then found no replica of the shard. The data stays on the outdated node's disk.

**Cause.** A node stops reporting a replica that the topology omits, although it deletes it only after the shard's leader has answered.

**No fix was tried.** Reporting the replica is not enough: it must also start after a restart, and the coordinator must place the shard on it again.

**Test.** `unplaced_last_replica_cannot_be_recovered.py` is an expected failure.
