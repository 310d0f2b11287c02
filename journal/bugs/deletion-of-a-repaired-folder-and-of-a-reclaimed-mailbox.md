# A `DELETE` removed mail that a cutover had just returned, and a cancellation did nothing

**Found by** independent testers (models), as unconfirmed suspicions.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A user deleted a folder that had been empty before a cutover. The repaired mail in it was gone, without a follow-up notice. | Rule 8 ends a guard at a deletion in its home. | The shard refuses once if the folder holds such mail that no session has selected since. |
| The retention budget had reclaimed a deleted mailbox. Its deletion's cancellation committed, and `operation list` called it cancelled. | The rewind point is checked only against the shard's horizon. | A repair is refused if the mailbox of a cancelled operation is gone, or its own horizon has passed the operation. |

**Rejected.** Moving the mail to INBOX, as a replayed deletion does, would change rule 8 for users who have seen it and mean the deletion. A refusal until the folder is listed could never be ended
by an IMAP4rev2 client, because the folder's only record of a visit is `\Recent`. So the same session's repetition succeeds.

**Cost.** Such a `DELETE` examines up to 500 messages. A repair makes two reads for each cancelled operation, and passes if its shard does not answer within 0.5 s.

**Tests.** `ImapCutoverIT.deletionOfAFolderThatACutoverHasFilledNeedsARepetitionOrASelect`, `UndoRetentionIT.restoreReachesNeitherExpiredMailNorAPreviousOwners`.
