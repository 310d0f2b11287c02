# damage-1 to damage-5: the automatic placeholder destroys recoverable bytes

**Found** by an independent tester (a model), in [the fix of shared-damage](shared-damage-placeholder.md).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| damage-1 | The only intact copy was on a stopped node. Its rebuild began, and the body got a placeholder. | The new, empty replica's *absent* counted as a confirmation. | Every replica must answer *damaged*. |
| damage-2 | A placeholder replaced a body that the logs still held. | The log reaches back one checkpoint further than a rebuild reads. | A replica searches its log for a field with the value's size and checksum. |
| damage-3 | A lost attachment also erased the intact text, and the reverse. | The placeholder replaces both rows of a body. | The leader keeps the other row in `shards/kept/`. |
| damage-4 | A resent email got the placeholder of the first. | The upload of an accepted email stayed available to retries. | Only a transaction that has missed its deadline leaves uploads behind. |
| damage-5 | A lagging replica's return stopped the shard. | Its answer *unknown* made the other two declare their checkpoints damaged. | A replica in service takes no answer but *damaged* as a result. |

**What remains.**

- After damage-1's trigger the new replica cannot copy the shard, and the returning node is not asked for the value. The email stays unreadable, and nothing is erased.
- In damage-5 the shard serves, but the lagging replica cannot download the checkpoint while that body exists.
- damage-3 only preserves the bytes. The email itself still loses both parts, and kept attachments are in the store's packed format.
- The leader does not wait for its followers to search their logs.

**Tests.** `ReplicatedShardTest.bodyThatIsDamagedOnAllReplicasIsRepairedFromTheLog` and `EmailUploaderTest.uploadOfAnAcceptedEmailIsNotReused`. The others have only
the tester's scripts.

**A regression of the fix of damage-5,** found by `RecoveryIT.majorityResumesAndTheLastCurrentCopyIsSalvaged`. The only current replica had the damage. It was
elected and stayed in service, but could commit nothing, because no peer could copy its checkpoint. The status said "an election is in progress" for ever.
An elected replica that does not serve now reports the damage unless its peers are merely silent, so a forced recovery can salvage it. Testing for an unknown
leader had no effect: such a replica names itself. A verification that ends between an election and its first commit can still take a replica out of service, as in 0.4.0.
