# A shard's catch-up and the undos

**Found by** independent testers (models) as [leads](../design/testers-leads-0.5.0.md), and the second row by a model that read the code for the first. None was shown on real processes.

| Fault | Fix | Test |
| --- | --- | --- |
| The catch-up awaited the replay of a `replayed` undo. With a scanner that was down, the shard refused every other directive, also that undo's abort. | It only starts the replay. The commit checks for a complete rescan itself. While it waits for any other open undo, a new directive of that undo restarts it. | `ConcurrentUndoCommandsTest.catchUpDoesNotAwaitTheReplayOfAnOpenUndo`, `CatchUpTaskTest` |
| It dropped a commit that the shard had not accepted, because an overlapping one was running. If the shard had finished and then lost that commit, nobody sent it again. | It repeats the directive until the shard accepts it. | `CatchUpTaskTest` |
| A mailbox whose cancelled deletion was lost answered `RCPT` with 550 until the commit was repeated. | A deleted recipient is deferred until the catch-up ends. | `ForcedRecoveryTest.deletedRecipientIsDeferredUntilTheCatchUpEnds` |
| A recovered coordinator did not get the snapshots and operations that only a held mailbox's history still had. | The shard reports them from its oldest horizon. | `MailboxHorizonTest.catchUpReportsTheSnapshotsAndOperationsOfAHeldMailbox` |
| A `--rescore` released the history that a skipped `--rescan` held, although it cannot repair a changed rule. A narrower `--rescan-if` already did not. | Only a rescan replaces a rescan. | None |

**Not changed.** A stage that is requested within 1 s after a lossy recovery is still shortened. That second is the bound on the clocks' difference, without which a lost stage could cancel later writes
(`ForcedRecoveryTest.lostCommitAllowsForClockSkew`). The undo's `omission` and the exit status report it.

**Cost.** Without a coordinator, a recovered shard defers mail for deleted mailboxes instead of refusing it.
