# Faults in the fixes of upgrade-7 and witness-8 (restart-1, restart-2), and two leads

**Found by** independent testers (models), before the release.

| Id | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| restart-1 | `mailbox restore` refused a helpdesk token, which cannot read the feature level that the command had begun to check. | Such a token skips that check. It [now reads the level elsewhere](restore-leads-undo-helpdesk-and-restart.md). | `CommandLineTest.helpdeskRestoreWaitsForTheUpgrade` |
| restart-2 | A gap stayed after a damaged log batch was replaced by its intact copy, because its marker stayed. | The check for returned batches reads the marked ones. | `LostObjectTest.instantsReturnWithTheIntactCopyOfADamagedLogBatch` |
| A lead | `backup restore --mailbox` into a mailbox's regular export deleted its newer scripts and took flags back. | The directory must be new or empty, or [that of an interrupted run](restore-leads-undo-helpdesk-and-restart.md). | `CommandLineTest.mailboxOfABackupIsNotWrittenToAUsedDirectory` |
| A lead | `mailbox restore` omitted an empty deleted folder that had outlasted the cancellation of its creation. | The cancellation counts only for deletions before its Cutover. | `RestoreSelectionTest.folderThatOutlastsItsCancelledCreationReturns` |
