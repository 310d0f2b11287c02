# Cancelling an import removed what a later import had counted as existing (audit-2, audit-3, audit-6, rest of tools-1)

**Found by** an independent tester (a model), in the fixes of tools-1 and followup-1.

| Id | What was lost | Cause | Fix |
| --- | --- | --- | --- |
| audit-2 | An email that only an outdated file of an export had | Only paired messages were confirmed. | The messages that supersede a file are confirmed too. |
| audit-2 | An email that the user had copied | The shard looked only at ordinal 0, and the replay put back only the named message. | It names any message, and the email gets all its live messages back. |
| audit-2 | The folder that both sources had | An existing folder logged nothing. | The import logs `CreateFolder` for it, before it confirms the messages. |
| audit-3 | An email whose several messages all had `\Deleted` | Only a single message was tested. | The import stores it unless it finds an unmarked message. |
| audit-6 | An email that the cancellation removed between the inventory and the confirmation | The confirmation ignored missing UIDs. | It returns them, and the import pairs again without those. |
| tools-1 | An equal script | Storing it again had counted as a local choice. | An import's put of equal bytes is marked as the import's. |

**Cost.** A repeated import logs a verb for each folder and script. If an email's first message is gone or marked and it has two further ones, the apply thread
scans up to 200,000 rows; beyond those, the email is stored again.

**Tests.** `FamilyLinksTest`: `laterImportKeepsEveryCopyOfAnEmail`, `importStoresAnEmailAgainIfAllItsMessagesAreMarked`;
`ManageSieveIT.scriptAndFolderThatALaterImportHasTooOutlastTheFirstOnesCancellation`; the scripts `history/recheck_*import*.py`.
