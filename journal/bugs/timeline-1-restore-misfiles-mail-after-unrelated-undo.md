# After an unrelated undo, a restore takes deleted mail for mail of Junk (timeline-1)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** A repair discards an email that the user has flagged, so it stays in INBOX. The user deletes it later, and any further undo cuts the mailbox over.
`mailbox restore --folder INBOX` then returns nothing, and a restore without a folder puts the email into Junk. Release 0.4.0 returns it to INBOX.

**Cause.** `RemovalHistory.findRepairedFolder` tests whether the email is discarded and whether any `Cutover` follows the removal. It no longer tests whether the discarding one follows it.

**Test.** `history/timeline_restore_misfiles_mail_after_unrelated_undo`. Open.
