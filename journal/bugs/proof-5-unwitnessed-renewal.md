# proof-5: UIDVALIDITY falls when a forced recovery is lost with its survivor

**How it showed.** `unwitnessed_recovery_lowers_uid_validity.py` saw UIDVALIDITY fall from 1863397965 to 1799511009, after `cluster resume`
and beside the survivor's emptied node. It needs no `--accept-single-copy`, because the survivor serves reads.

**Cause.** The other replicas hold the same bytes as after a plain loss of the third disk. No rule among the replicas can tell the cases apart.

| Option | Verdict |
| --- | --- |
| Renew at every resume, and at every restart beside an empty disk | All clients would download their mail again after faults that lose nothing. It also misses a recovery on the minority side of a partition. |
| The survivor serves no reads until it is copied | No mail could be read until a second machine exists. |
| The survivor keeps the old value until it is copied | UIDNEXT and MODSEQs would fall under an unchanged UIDVALIDITY, which no client can detect. |
| Front-ends remember the highest epoch in memory | They forget it at a restart, and an epoch does not say how far to skip. |
| Every node stores a bound on the renewals that it has shown, and passes it on | Chosen. A client can see a value only through a front-end or an admin API. |

**Fix.** A sequence of gaps raises a value V to max(V + K, F), so two numbers per shard bound every folder. `RenewalWitness` keeps their maxima.
The leader compares them on each request, which costs nothing before a shard's first renewal. The same rule ends the 36 hours in which a
second forced recovery could stay below a survivor that had been recovered twice.

**The first fix was incomplete.** Only the front-end that showed the value was sure to hold the bound, and the leader looked only at the
request. A second front-end showed the old value until its random poll found the bound, and for ever if the first had died. Three rules close that:
`RenewalPublisher` sends the bound to every storage node before the value is shown, and waits for the front-ends' next polls; it repeats
the bound to nodes that were down; and a leader applies its own node's bound, after a second in which a restarted node can receive it.
The cost is one pause of about a second per recovered shard and process. A failed front-end disk no longer matters, since others hold the bound.

**What cannot be closed.** Let S be the nodes that ran and could be reached between the recovery and the survivor's loss, and those that
have met one since. Compare two runs: in one the survivor is recovered and a client reads the value; in the other, S stops just before
the recovery. No node outside S receives different messages, so while S is silent they act alike in both. They must serve in the second
run, so they serve in the first. They could renew in both (the table's first row), but not in a partition, where they never stop.
Refusing to show the value until a majority has the bound would end the case, and with it every recovery from a minority.
`cluster force-recover` and the reliability page state the limit. The two delays are timeouts: a node that is paused through them counts as down.

**Test.** Both scenarios of the script failed before; it now also kills the front-end. `second-frontend` depends on a race under the first fix, so
`RenewalPublisherTest`, `NodeRenewalsTest` and `ReplicatedShardTest.shardExceedsTheRenewalThatItsNodeHasWitnessed` check each rule. `ReplicatedShardTest.shardExceedsEachWitnessedRenewalOnce`.
