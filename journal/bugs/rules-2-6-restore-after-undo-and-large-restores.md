# A restore returned what an undo would remove, reordered mail, or ran out of memory (rules-2, rules-6, runbook2-10)

**Found by** independent testers (models), before the release.

| Id | How it showed, and why | Fix |
| --- | --- | --- |
| rules-2 | Phishing that the user had deleted returned after a repair had discarded it, and so did a cancelled upload with its folder. | The selection reads the discard mark of the email's row, which every Cutover updates. Such mail counts as removed from Junk, where the undo would have kept it, or is omitted if only deletions named it. A cancelled copy or upload returns to its source's folder. |
| rules-6, memory | A window never splits one email's removals, and 524,288 of them exceeded the heap. | Only the last removal per email, folder and kind is kept. An email with over 100,000 live messages is omitted unread. |
| rules-6, order | Each window of email ids was restored by itself. | A page has the first messages of all windows, by folder and arrival. |
| runbook2-10 | A restore with `--into` and one without, at the same time, both returned an email. A message for a second folder ignored all other folders. | It ignores only the messages that its selection saw or its own restore added (`selected_version`). |

**What failed.** The first fix replayed each undo for its list of unchanged emails, on the wrong belief that a Cutover records nothing about an email without a live message.
A second tester (a model) showed that it withheld mail: the list has one delivery of an email, and a cancellation can end a discard (helpdesk-1). It also forgot a discard
after an unrelated revert (helpdesk-4). The row's mark has none of these faults, and needs no replay. The same tester found:

| Id | How it showed | Fix |
| --- | --- | --- |
| helpdesk-2 | An email that a second import had confirmed returned to Junk. | An import's `Append` is no upload of a client. |
| helpdesk-3 | A forgery under the original's Message-ID returned to the original's folder. | Only equal bytes stand for the source. |
| helpdesk-5 | Once a page had returned an email to a deleted folder, its last removal was omitted. | Only the restore's own message in that destination counts. |

**A changed script.** `rules_restore_returns_what_repair_removes` now deletes with `.SILENT`. The reply to a plain `STORE` shows the message, and an undo keeps a shown message in Junk, so a restore now does too.

**Cost.** Every page reads all windows, so a restore of N windows reads the history about 2N² times instead of 4N; a window has up to 250,000 removals.

**Tests.** `RestoreSelectionTest`: `discardAppliesToMailThatWasDeletedBeforeItsUndo`, `mailReturnsOnceItsDiscardIsNoLongerInForce`, `mailReturnsOnceACancellationEndsItsDiscard`, `cancelledForgeryReturnsToJunk`, `cancelledUploadDoesNotReturnToItsFolder`,
`mailThatACancelledClientHadTransferredIsNotLost`. `RestoreCommandsTest`: `folderKeepsItsOrderAcrossWindows`, `lastRemovalReturnsAfterAPageWithItsDeletedFolder`, `removalsOfOneEmailFromOneFolderTakeOneEntry`,
`concurrentRestoreIntoAnotherFolderLeavesNoDuplicate`. The scripts `history/rules_*restore*` and `history/runbook2_concurrent_restores_duplicate_mail`.
