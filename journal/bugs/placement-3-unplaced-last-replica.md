# A shard's last replica cannot be recovered once the topology omits it (placement-3)

**Found by** an independent tester (a model), area placement.

**How it showed.** The coordinator was recovered alone from an outdated node. A returning node without data brought a later placement, whose hosts
were all lost. `cluster force-recover` then found no replica of the shard. The data stays on the outdated node's disk.

**Cause.** A node stops reporting a replica that the topology omits, although it deletes it only after the shard's leader has answered.

**Fix.** The node's heartbeats name its undeleted shards. If no node that is up has data of one, `LastReplicas` lists the node as departing
again. A departing replica already runs, is surveyed, can survive a forced recovery and is deleted afterwards, so nothing else changes.
Starting it is as safe as before the node learned of the move: its fence holds it back.

The alternative was a new coordinator command that `force-recover --from` sends. The plan without `--accept-data-loss` could then not
have shown the replica's log position, and the operator would have had to guess the node.

**Test.** `unplaced_last_replica_cannot_be_recovered.py` failed before. `LastReplicasTest` covers the rule.
