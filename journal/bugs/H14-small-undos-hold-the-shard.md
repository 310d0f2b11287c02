# H14: undos of one mailbox held the history of its whole shard

**Found by** a model that read the project's records.

**Symptom.** While an undo of one mailbox was open, or while such undos each rewound to before the end of the previous one, their shard
reclaimed and erased nothing.

**Cause.** A pin had no scope, and overlapping spans merged.

**Fix.** [Pins have a scope](../design/mailbox-horizons.md). An open undo of a domain still holds the whole shard, because the domain can gain mailboxes.

**What remains.** An open undo holds the history of its own scope, also beyond the budget, and so does a series of undos without a scope.
[The earlier entry](B8-core-4-H14-retention-budget.md) shows that the budget, the rewind point and service cannot all be kept.
`history/open_undo_disables_retention_budget.py` shows that case.

**Tests.** `MailboxHorizonTest.openUndoHoldsOnlyItsMailbox` and `seriesOfSmallUndosHoldsOnlyItsMailbox`.

**A failed attempt for domains** ([`undo-limits.patch`](../patches/undo-limits.patch)): an open undo of a domain held only that domain's present mailboxes. The shard's horizon then passed the rewind point, and the
shard refused the commit as reclaimed. Admitting it would not help, because no pin would have held a mailbox that was created after the rewind. Every creation would have to extend the open pins,
and even then the scope's own history would exceed the budget. `MailboxHorizonTest.openUndoOfADomainHoldsALaterMailbox` is the counterexample.
