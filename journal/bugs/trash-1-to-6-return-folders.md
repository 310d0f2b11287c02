# Gaps in the return of misfiled mail from a user's folder (trash-1 to trash-6)

**Found by** an independent tester (a model), area undo rules, in the fix of L1. All six are fixed.

Each case begins with unread mail that a filter misfiled to Junk and its user moved or copied to a folder of their own.

| Id | How it shows | Cause | Script in `bug-tests/undo` |
| --- | --- | --- | --- |
| trash-1, loss | The source still has `\Deleted` at the undo. The user empties the folder, then expunges INBOX, and the email is gone | `ReturnFolders.findReturning` counts a message that is being deleted as another copy, unlike `VerbApplier.isBeingDeleted` | `deleted_source_hides_last_message` |
| trash-2, loss | Undo, revert, empty the folder, undo again: the email is gone | `VerbApplier.cutOver` clears the return folders of a reverted undo, and the revert has emptied the live row | `redone_undo_loses_mail_emptied_after_revert` |
| trash-3, regression | A move by `APPEND` and `EXPUNGE` after the undo also returns the email to INBOX | The row is keyed by email id, and the appended email neither inherits it nor counts as a copy | `move_by_append_after_undo_duplicates_mail` |
| trash-4, loss | A client opens the email, an undo cancels that client, and the user empties the folder | `ReturnFolders.recordOpening` deletes the row outside the history, and a cutover only updates existing rows | `cancelled_client_ends_return_folder` |
| trash-5, regression | Junk that a forwarded `MOVE` filed returns to INBOX after that undo was reverted | `recordTransfer` writes message id 0, and `ReturnFolderTable.applyCutover` skips such rows | `reverted_undo_returns_forwarded_mail` |
| trash-6 | A follow-up notice lists reclaimed emails blank, dated 1970 | Its records live as long as the status row, which each new record refreshes | `follow_up_lists_reclaimed_emails` |

Seen once: mail that was moved through INBOX still returns, contrary to rule 4.

**Common cause.** The rows were state outside the history, by email, so no replay could compute them again.

**Fix (feature level 3).** `PendingReturns` holds them by message, with a group that links copies, also appended ones. Each verb records the rows of its
messages, and the shard and replay run the same transitions. A removal records whether it took its group's last message, so a later undo can override
one that ran without protection. Archive, Sent, Drafts and purges, the remainder of L1, are covered. A cutover of release 0.2.0 no longer clears the return
folder of an email that a version 3 repair affects. A follow-up notice omits reclaimed emails.

**Rejected.** Ignoring the `Cutover` of a reverted undo fixes trash-2 as reported, but not a reverted revert, or a removal before a client is cancelled.
It was [needed as well](replay-2-to-7-pending-returns.md).

**Cost.** In a mailbox that has had an undo, a verb reads one more row per message; that was not timed. Unopened misfiled mail that is expunged in Archive returns once.

**Tests.** `ReturnFoldersTest`, `RetentionTest.followUpOmitsReclaimedEmails`, the scripts above and the two of L1, which exit with 0, and `UndoPropertyTest`, whose model keeps pending returns per timeline. Its model-free loss check does not know them.
Nine cases of `ReturnFoldersTest`, and that of `RetentionTest`, failed without the fix.

**The fault checker became looser with the fix of L1,** by the same tester's reading. It allowed the
return but never required it, allowed it after a revert, left follow-up notices out of its count, content and identity checks,
and relaxed its rule for version 1 undos after any version 3 commit. `ProtectedDeletion` now requires the return, and `FollowUpChecker` checks
those notices. A model that wrote neither change compared the checker with that of 0.2.0: each state that it newly accepts follows from a version 3 rule.
Two runs of `suite` had 52 and 36 returns, and no violation. `check_history.py` requires the return too.
