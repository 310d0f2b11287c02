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

**Limits.** If the survivor and every node that heard of it are down, no evidence is reachable; the value rises again when one returns.
A front-end whose disk fails or takes over 1 s shows the value without having stored it: mail must not depend on that disk.

**Test.** Both scenarios of the script failed before; it now also kills the front-end. `ReplicatedShardTest.shardExceedsEachWitnessedRenewalOnce`.
