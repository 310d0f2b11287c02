# B8: one user's deletions shrank every mailbox's undo window to a minute

**Found by** a model that read the project's records. A review of 0.4.0 (a model) added that it loses mail in the brief's own incident: a
scanner's mistake is no operator's change, so nothing protected its discards. [The first fix](B8-core-4-H14-retention-budget.md) covered only operators' changes.

**Cause.** The budget moved the shard's only horizon, whatever the free space and whoever had filled the budget.

**Fix.** Two independent parts, in `RetentionSchedule` and `BudgetShares`.

- While the disks have room, the budget keeps the last day. Room means more free space above the reserve than the shard's excess, so that
  the shards of one disk cannot fill it together. The earlier attempt lacked that condition, and let one user fill the disks.
- Mailboxes that retain far more than the others lose their own history first, through [their own horizon](../design/mailbox-horizons.md).
  Their excess does not count against the others, even while it is protected.

**Wrong guesses.** `getSpareDiskBytes`, which the review proposed, counts from half of the reserve, so mail would have been deferred long
before it showed a shortage. It also reads as zero while a leadership changes; a shortage must therefore last 10 s.

**Cost.** The budget is a soft limit: a shard can exceed it by a day's removals. A shard above it scans its history and email rows for at most a tenth of the time.

**Tests.** `RetentionScheduleTest.lastDayStaysWhileTheDisksHaveRoom` and `oneMailboxShortensOnlyItsOwnWindow`;
`MailboxHorizonTest.shortenedMailboxIsRepairedFromItsOwnHorizonAndReported`; `history/budget_drops_history_of_client_deletion.py`.
The older cases of `RetentionScheduleTest` are unchanged, and run with disks that lack room.
