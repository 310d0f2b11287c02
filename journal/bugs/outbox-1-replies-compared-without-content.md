# outbox-1, ledger-2: a hijacker's replies were sent after the undo

Found by an independent tester (a model). A hijacker changed only the text of the owner's `vacation` or `reject`. `--cancel-client` neither withdrew nor listed that mail.

**Cause.** Both plans' actions were compared by kind and recipient.

**Fix.** From feature level 5 an action has a digest of the text, subject, `:from` and period, so each existing comparison sees
the content. The entry's key is unchanged. A withdrawn rejection keeps its email, as any action that the delivery did not queue does.
Running the old script again instead would need no format, but it would change the results of committed undos.

**Cost.** 10 bytes for each reply, and one SHA-256 on the apply thread. Deliveries of 0.4.0 have no digest, and compare as before.

**Test.** `UserFilterUndoTest.cancellationWithdrawsRepliesWithAnotherText`
