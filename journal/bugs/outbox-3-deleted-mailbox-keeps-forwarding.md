# outbox-3, lead 12: a deleted mailbox kept forwarding

Found by an independent tester (a model). Its queued forwards were sent, `--cancel-client` withdrew none, and no notice listed those that had left.

**Cause.** The sender ignored the deletion, and a cutover of a deleted mailbox had no diff for scripts and outbox.

**Fix.** The sender skips such entries, and the shard refuses their claims. Cutovers apply the diff without a notice. Its report stays
in the `Cutover` record, and the cutover that restores the mailbox adds those reports to its notice. The write-up proposed to compare with
the recorded actions then, but that would list again the mail that a notice before the deletion had listed.

**Cost.** A cutover's seal has a new form without a notice, at feature level 5.

**Test.** `UserFilterUndoTest.deletedMailboxWithdrawsMailAndReportsItWhenItReturns`, `UnsentMailTest.deletedMailboxHoldsItsMail`
