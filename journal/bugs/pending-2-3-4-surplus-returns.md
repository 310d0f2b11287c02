# Deleted misfiled mail returned without need (pending-2 to pending-4)

**Found by** an independent tester (a model), with [pending-1](pending-1-to-6-forwarded-returns.md). Each begins with mail that a filter misfiled to Junk.
The fixes are under rules version 3 and feature level 3.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| pending-4 | Open it, undo, move the old UID to Work, empty Work: it returns | The cutover expired the only record of the opening, and an opening in INBOX left none | The change record of a moved message carries the opening over, and opening a message that has a retired UID sets the same flag |
| pending-2 | Copy to Work, move to INBOX by `COPY`, empty Work, undo: two in INBOX | Rule 6 looked only at a copy's sources | `CopyGroup` holds all copies, and the newest remaining message takes over the return folder |
| pending-3 | Copy to Work, add `\Deleted` to the source, empty Work, remove the flag, undo: two in INBOX. Likewise through Trash | The decision at the copy's deletion was final | The copy is kept, and deleted after all once another message remains and takes over |
| A lead | Copy to Work, undo, open and delete the source, empty Work: the copy returns | An opening ended only its own message's return | It ends those of its group. The verb records their entries, so cancelling it restores them |

**Rejected, without being built.** For pending-4, a permanent flag like the shown level: no undo would rewind it, so an intruder's opening would lose mail, as in trash-4.
The new flag expires at the next cutover, like rule 6's. For pending-3, keeping the source instead of the copy: that doubles the email if the copy is the one that loses `\Deleted`.

**Cost.** Opening a message of a group reads the group's rows, and records up to 32. An opened message with a retired UID takes 9 more bytes. Neither was timed.

**Tests.** Thirteen new cases of `ReturnFoldersTest` failed without the fixes. `stale_move_returns_opened_mail`, `deleted_copy_returns_beside_inbox_copy`,
`deleted_copy_returns_beside_undeleted_source` and `copy_of_opened_mail_returns` in `bug-tests/undo` exit with 0. The model of `UndoPropertyTest` has the same changes, by the same author.

## What remains of pending-3

The source can lose `\Deleted`, or leave Trash, after a cutover or a live return has restored the copy (`source_undeleted_after_undo_doubles_mail`).
Up to that restoration, this history equals that of trash-1, which continues with the source's expunge and needs the copy. So the copy must return in both.
Removing it afterwards would take away a message that the user has been told of, and may rely on. Any other cutover in between makes the decision final too.
