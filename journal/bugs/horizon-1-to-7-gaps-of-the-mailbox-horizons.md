# horizon-1 to -4, -6 and -7: gaps in the first version of the mailbox horizons

**Found by** an independent tester (a model), who read [the change](../design/mailbox-horizons.md) and tried it on clusters. None was in a release.

| Id | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| horizon-1 | Only the leader's disk lacked room, and every window shrank to a minute. | The measure of room came from proposals, which need the leader's own disk. | Retention uses the best quorum. | `FullDiskTest.writableBytesAreThoseOfAQuorumThatNeedNotIncludeTheLeader` |
| horizon-2 | `message trace` missed a held mailbox's discarded mail, which invited its release. | `DeliverySearch` began at the shard's horizon. | It begins at each mailbox's. | `MailboxHorizonTest.skippedMailboxIsHeldAloneUntilItIsRepaired` |
| horizon-3 | An open undo with `--allow-unavailable` stopped expiry on shards that were running. | The heartbeat's answer named all of its shards. | It names the undo, and only a shard that lacks that undo waits. | `AwaitedShardsTest` |
| horizon-4 | The report of a shortened mailbox said that an earlier undo had changed nothing, and a verification did not mention it. | Only the horizon of the undo's scope was checked. | The report is refused, and the verification lists the mailbox. | `MailboxHorizonTest.reportOfAShortenedMailboxDoesNotDenyItsChanges` |
| horizon-6 | A user whose history fitted the budget lost it because another user removed more. | All large mailboxes were capped at one level, and the largest one's last day was protected. | The largest goes down to the smallest share before the next gives up anything. | `BudgetSharesTest` |
| horizon-7 | Undos of one mailbox after another, all to one point, held the whole shard. | Each was a new span that started at the horizon. | Such spans hold the shard for at most one more window. | `RetentionScheduleTest.undosOfOneMailboxToOnePointHoldTheShardForOneMoreWindow` |

The scripts are `history/horizon_*.py`. Two leads were taken too: a commit exits with 1 if it lists a shortened mailbox, and a rescan with
another condition releases no hold.

**Leads that remain.** A repair that is repeated with `--until` leaves the hold and its warning, which errs on the safe side. After a
recovery of the coordinator, a held mailbox's snapshot or operation may be unknown; a time still works as the rewind point.

**Older scripts.** Nine relied on the budget to shorten a window to a minute. The tester moved them to disks below the reserve.
