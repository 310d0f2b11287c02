# L1: misfiled mail in `Deleted Items` was lost when that folder was emptied after the cutover

- **Found by:** the developers, who documented it as a limit; an independent tester (a model), area `undo`, confirmed it.
- **Cause:** only a move to Junk or Trash was a deletion. A move elsewhere gave the message a return folder, which a cutover clears.
- **Fix (rules version 3):** `DisposalFolders` lists the names that mail programs give their own trash and junk folders, in any letter
  case and also below INBOX. Moving or copying there counts like Trash, so the cutover itself returns the message, with a record. From
  feature level 3 a forwarded verb runs under version 3, so a move that a client had queued is skipped too.
- **What remains:** a folder with any other name is ordinary, and deleting from it after the cutover is the user's decision. "Move to a
  trash, empty it later" and "rescue to Receipts, delete it later" log the same verbs, and need opposite results. Keeping return folders
  in the live mailbox was considered and not built: a deliberate deletion, months later, would bounce back.
- **Tests:** `RuleDetailsTest.movingUnreadMisfiledMailToAProgramsOwnTrashIsADeletion`, which failed without the fix, and a folder `Bin` in
  `UndoPropertyTest`. `ordinary_trash_loses_misfiled_mail.py` exits with 0.
