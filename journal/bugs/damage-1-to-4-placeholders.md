# damage-1 to damage-5: the automatic placeholder destroys recoverable bytes

**Found** by an independent tester (a model), in [the fix of shared-damage](shared-damage-placeholder.md).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| damage-1 | The only intact copy was on a stopped node. Its rebuild began, and the body got a placeholder. | The new, empty replica's *absent* counted as a confirmation. | Every replica must answer *damaged*. |
| damage-2 | A placeholder replaced a body that the logs still held. | The log reaches back one checkpoint further than a rebuild reads. | A replica searches its log for a field with the value's size and checksum. |
| damage-3 | A lost attachment also erased the intact text, and the reverse. | The placeholder replaces both rows of a body. | The leader keeps the other row in `shards/kept/`. |
| damage-4 | A resent email got the placeholder of the first. | The upload of an accepted email stayed available to retries. | Only a transaction that has missed its deadline leaves uploads behind. |
| damage-5 | A lagging replica's return stopped the shard. | Its answer *unknown* made the other two declare their checkpoints damaged. | A replica in service takes no answer but *damaged* as a result. |

**The rest of damage-1, -3 and -5.** Those fixes erased nothing, but left the email unreadable, the shard without its third replica, or the intact part only in a file.

| Change | Reason |
| --- | --- |
| A download may contain a value that a serving leader has damaged too. | The copy is no worse than its source. A leader that does not serve still leaves service for a salvage; otherwise the two paths would race. |
| The placeholder waits for every storage node, and a replica that has moved supplies its values before its deletion. | The move now completes, so the replica with the intact copy is no longer a member, and nothing records its node. |
| A replica marks each value that it reports as damaged with a file. | After a restart of all nodes, the returning one would otherwise find nothing to supply. |
| The leader searches the backup, and three damaged copies are merged bit by bit. | Both have the exact bytes, which the checksum confirms. |
| A replica answers *damaged* only after it has searched its log (audit-4, found by another tester). | A leader that writes checkpoints for the backup has a shorter log than its followers. |
| The command carries the bytes of the intact row. A salvage keeps an intact text too. | The apply thread reads no value. |

Keeping the move unfinished until the value is repaired was rejected: a dead node would stay a host, whose answer the fence can need.

**Cost.** The placeholder waits while any storage node is down, or the backup's store fails. A search of the backup can read the log of a checkpoint interval.

**What remains.**

- The text's row holds the MIME boundaries, and the first and last line of each attachment. Without it, a client shows the surviving base64 lines as text.
- A replica that has moved supplies a value only at the same position, so not if a compaction has moved it since that node stopped.

**Tests.** `ReplicatedShardTest.bodyThatIsDamagedOnAllReplicasIsRepairedFromTheLog` and `EmailUploaderTest.uploadOfAnAcceptedEmailIsNotReused`. Six later cases of
`ReplicatedShardTest` cover the table above, and `history/damage_backup_supplies_lost_body.py` the search of the backup.

**A regression of the fix of damage-5,** found by `RecoveryIT.majorityResumesAndTheLastCurrentCopyIsSalvaged`. The only current replica had the damage. It was
elected and stayed in service, but could commit nothing, because no peer could copy its checkpoint. The status said "an election is in progress" for ever.
An elected replica that does not serve now reports the damage unless its peers are merely silent, so a forced recovery can salvage it. Testing for an unknown
leader had no effect: such a replica names itself. A verification that ends between an election and its first commit can still take a replica out of service, as in 0.4.0.
