# L1: misfiled mail in a trash folder was lost when that folder was emptied after the cutover

- **Found by:** the developers, who documented it as a limit; an independent tester (a model), area `undo`, confirmed it.
- **Symptom:** a mail program moved unread misfiled mail from Junk to `Deleted Items` or `Old stuff`. The undo left it there without a record, and
  emptying that folder later destroyed it.
- **Cause:** only a move to Junk or Trash was a deletion. A move elsewhere gave the message a return folder, which the cutover cleared.
- **First fix (rules version 3):** `DisposalFolders` lists the names that mail programs give their own trash and junk folders. Moving or copying
  there counts like Trash, so the cutover itself returns the message. No list covers every name.
- **Second fix (feature level 3):** the cutover writes each remaining return folder to `ReturnFolderTable`, by email, and so does a forwarded move or
  copy of unread mail. When an expunge or a folder deletion would remove the email's last message from a user's own folder, `ReturnFolders` moves
  it to the return folder instead, and the follow-up notice lists it. Opening the email ends that, and so does the first return. A revert suspends it.

| Rejected | Why |
| --- | --- |
| Returning every such message at the cutover | It reverses each rescue from Junk to a folder such as `Receipts`. |
| Return folders as part of the live timeline's messages | The cutover would rewrite unchanged messages, and every image would carry the field. The return is now an ordinary `SetFlags` and `Move`, so replay needs no rule. |
| Skipping `\Deleted`, per message | Each copy would have to inherit the mark and hand it back. The email's last message needs no such links. |
| An expiry | Programs empty their trash after weeks. The row ends with its email. |

- **Cost:** "move to a trash and empty it" and "rescue to `Receipts`, and later expunge it there unopened" log the same verbs. So the second user gets the
  message back once, with a notice. A deletion by moving to Trash is not affected. In a mailbox that has had an undo, opening a message, or removing one
  from a user's own folder, reads one more row; that was not timed.
- **Not covered then** (the first two are [fixed since](trash-1-to-6-return-folders.md))**:** an operator's purge of that folder, which `--cancel-operation` reverses; a permanent folder such as Archive that is used as a trash; and undos of release 0.2.0,
  until they are reverted and repeated.
- **Tests:** `RuleDetailsTest.movingUnreadMisfiledMailToAProgramsOwnTrashIsADeletion` for the first fix. Five of the eight cases of `ReturnFoldersTest` failed
  without the second; the others are its controls. The reference model has `PendingReturns`. The fault checker now accepts this return, and its follow-up
  notice, only for misfiled mail that a user's own folder held across a repairing cutover. `ordinary_trash_loses_misfiled_mail.py` and
  `unknown_trash_name_loses_misfiled_mail.py` exit with 0.
