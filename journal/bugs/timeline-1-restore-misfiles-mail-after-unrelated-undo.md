# After an unrelated undo, a restore takes deleted mail for mail of Junk (timeline-1)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** A repair discards an email that the user has flagged, so it stays in INBOX. The user deletes it later, and any further undo cuts the mailbox over.
`mailbox restore --folder INBOX` then returns nothing, and a restore without a folder puts the email into Junk. Release 0.4.0 returns it to INBOX.

**Cause.** `RemovalHistory.findRepairedFolder` tested whether the email is discarded and whether any `Cutover` follows the removal, instead of the discarding one.

**Fix.** A discard applies to a removal only if the email was not yet discarded then. Each `Cutover` records the discard marks that it changes, so the first such change after
the removal decides. Reverted undos count too: a repair that ends the discard and is then reverted leaves the removal as it was.

**Cost.** If a discarded email has a removal before a `Cutover`, each window reads the diffs of the later ones once more, and holds 32 bytes per mark of its emails.

**Tests.** `RestoreSelectionTest`: `discardDoesNotApplyToMailThatWasDeletedAfterItsUndo`, which failed without the fix, and `discardAppliesToMailThatWasDeletedBetweenTwoDiscards`.
The script `history/timeline_restore_misfiles_mail_after_unrelated_undo`.
