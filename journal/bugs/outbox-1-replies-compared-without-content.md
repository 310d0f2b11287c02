# outbox-1, ledger-2: a hijacker's replies were sent after the undo

Found by an independent tester (a model). A hijacker changed only the text of the owner's `vacation` or `reject`. `--cancel-client` neither withdrew nor listed that mail.

**Cause.** Both plans' actions were compared by kind and recipient.

**Fix.** From feature level 5 an action has a digest of the text, subject, `:from` and period, so each existing comparison sees
the content. The entry's key is unchanged. A withdrawn rejection keeps its email, as any action that the delivery did not queue does.
Running the old script again instead would need no format, but it would change the results of committed undos.

**Cost.** 10 bytes for each reply, and one SHA-256 on the apply thread.

**Deliveries of 0.4.0** have no digest. If the plan's scripts differ, replay now also runs the live script on the same input, and a reply with another text
is other mail. Committed results stand, because that does not apply to a delivery whose script a later undo by 0.4.0 may have changed: one that cancelled a change of
the mailbox's scripts, replaced the script, or was a revert. At first any undo by 0.4.0 in the shard counted, as `history/outbox_entry_outlasts_undo_of_earlier_release` showed.
No Java test can, because this release builds no cutover below level 5. Comparing with the queued entry's text
was rejected: the text goes when the entry is sent, so a later plan would differ. The test's cases at level 4 failed without it.

**Open.** Such a reply is still sent, as the script's scenario `cancelled-reply` shows. [Comparing its text too](../patches/delivery-ignore-undos-of-0.4.0.patch) made that pass,
but changed the result of the committed undo: in `cancelled-rejection`, `undo verify` of the undo by 0.4.0 then failed.

**Test.** `UserFilterUndoTest.cancellationWithdrawsRepliesWithAnotherText`
