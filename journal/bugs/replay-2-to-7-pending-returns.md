# Misfiled mail was lost or doubled around its pending return (replay-2 to replay-7)

**Found by** an independent tester (a model), area undo and revert, in the fix of [trash-1 to trash-6](trash-1-to-6-return-folders.md).
None needs a fault. All six are fixed, under rules version 3 and feature level 3. Each begins with unopened mail that a filter misfiled to Junk.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| replay-2, loss | Move to Work, undo, revert, move to Trash and empty it, undo again | The reverted undo's `Cutover` still turned the return folder into a pending return, which a move to Trash ends | A reverted `Cutover` leaves the return folder beside the pending return |
| replay-3, loss | Rule 2 reinstates a cancelled copy as the last message, and its folder is emptied | A cancelled copy got an entry without a folder | It inherits its source's entry |
| replay-4, loss | Mark Junk read, undo, move the old UID to Work, empty Work | The forwarded move required unread mail, and a cutover expires the mark for a `\Seen` gained in bulk | It requires only that the message was not opened, as rule 6 does |
| replay-5, loss | After the undo, copy the old UID to Work, empty Work, move the old UID to Trash | The source still counted as copied | `ReturnFolders.guardMove` skips the move if no other message of the group remains |
| replay-6, duplicate | Copy to Work, undo, revert, empty Work, undo again | `last_in_group` is computed live, where the source in Junk counts as deleted | The removal also records the group's deleted messages, and replay checks whether one remains |
| replay-7, duplicate | Copy to Work, purge Work, undo | `Purge` did not pass the copy's return folder to its source | It does |

**Rejected.** For replay-4, also accepting mail whose body was never shown would still lose it behind a synchronizer, which downloads every body.
For replay-6, the fix of replay-2 is not enough for a reverted revert. Searching the replay's own entries for the group would depend on the rewind point.

**Two further losses** showed in 2,850 random histories from the tester's generator, on a real node. Each has a case in `ReturnFoldersTest` that failed without its fix.

- The first fix of replay-2 ignored a reverted `Cutover` altogether. A source that had been copied then got no pending return, so its later copies had none,
  although their live rows kept them in the group.
- After a cancelled move, a later move gave the message the user's own folder as its return folder, and the cutover replaced the pending return with that.
  A pending return now keeps its folder.

That generator also leaves an email twice in INBOX if its source has `\Deleted` and awaits the expunge, as trash-1 requires. In one history, two copies
of one source both returned, which fits [pending-2](pending-2-3-4-surplus-returns.md).

**Cost.** Mail that was read before the cutover, moved through its old UID and then expunged in place returned once, until [pending-4](pending-2-3-4-surplus-returns.md) was fixed. The removal of a group's last
message records up to 32 more ids.

**Unchanged.** While the first repair is in force, a move to Trash after its cutover is a deletion, also if a second repair corrects the first.

**Tests.** Nine new cases of `ReturnFoldersTest` failed without the fixes. The model of `UndoPropertyTest` has the same six changes, by the same author.
The fault checker follows replay-2 and replay-4: it now requires the return where it allowed or required the loss, and two cases of `CheckerTest` changed with it.
The scripts in `bug-tests/undo` exit with 0: `reverted_undo_loses_trashed_mail`, `cancelled_copy_loses_pending_return`, `stale_move_loses_mail_marked_read`,
`deleted_stale_copy_unprotects_source`, `redone_undo_returns_copy_beside_source` and `purged_copy_returns_beside_source`.
