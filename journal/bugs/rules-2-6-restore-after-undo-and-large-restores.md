# A restore returned what an undo would remove, reordered mail, or ran out of memory (rules-2, rules-6, runbook2-10)

**Found by** independent testers (models), before the release.

| Id | How it showed, and why | Fix |
| --- | --- | --- |
| rules-2 | Phishing that the user had deleted returned after a repair had discarded it, and so did a cancelled upload with its folder. A Cutover records nothing about an email without a live message. | The selection replays the undos for their discards. Such mail counts as removed from Junk, where the undo would have kept it, or is omitted if only deletions named it. A cancelled copy or upload returns to its source's folder. |
| rules-6, memory | A window never splits one email's removals, and 524,288 of them exceeded the heap. | Only the last removal per email, folder and kind is kept. An email with over 100,000 live messages is omitted unread. |
| rules-6, order | Each window of email ids was restored by itself. | A page has the first messages of all windows, by folder and arrival. |
| runbook2-10 | A restore with `--into` and one without, at the same time, both returned an email. A message for a second folder ignored all other folders. | It ignores only the messages that its selection saw or its own restore added (`selected_version`). |

**What failed.** The first version took each undo's list of unchanged emails as the change from the previous timeline. But a repair that gives the recorded verdict again lists
nothing, so the earlier discard stayed and the restore withheld mail. Now any later repair that covers the delivery ends the discard, unless it lists the email itself.

**What remains.** The email returns as before if the replay exceeds about 10 s of work or the memory, if a later repair repeats the discard, or if the undo removed another, live message of it.

**Cost.** A listing or a restore replays each undo with a filter or rescan that follows a removal. Every page reads all windows, so a restore of N windows reads the history about 2N² times instead of 4N; a window has up to 250,000 removals.

**Tests.** `RestoreSelectionTest`: `discardAppliesToMailThatWasDeletedBeforeItsUndo`, `mailReturnsOnceItsDiscardIsNoLongerInForce`, `cancelledUploadDoesNotReturnToItsFolder`,
`mailThatACancelledClientHadTransferredIsNotLost`. `RestoreCommandsTest`: `folderKeepsItsOrderAcrossWindows`, `removalsOfOneEmailFromOneFolderTakeOneEntry`,
`concurrentRestoreIntoAnotherFolderLeavesNoDuplicate`. The scripts `history/rules_*restore*` and `history/runbook2_concurrent_restores_duplicate_mail`.
