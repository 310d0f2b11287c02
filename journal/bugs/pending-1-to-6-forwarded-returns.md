# Forwarded writes and sibling copies around a pending return (pending-1 to pending-6)

**Found by** an independent tester (a model) who tested the fixes of [replay-2 to replay-7](replay-2-to-7-pending-returns.md).
Each begins with mail that a filter misfiled to Junk. The three losses are fixed, under rules version 3 and feature level 3.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| pending-1 | As replay-5, with `COPY`, `STORE` and `EXPUNGE` for the move to Trash | Only `MOVE` was guarded | `ReturnFolders.guardDeletedFlag` |
| pending-5 | As replay-2, with a forwarded move to Work | A forwarded move gave only a pending return | After a reverted undo it also sets a return folder |
| pending-6 | A forwarded copy to Trash is moved to Archive, the source to Work, and both are emptied | The copy was in the group without a pending return, and stood in for the source | Such a copy joins no group |

A further loss showed in 1,200 random histories. After a cancelled move, a forwarded copy gave a message its user's folder as the pending return,
which the later repair of the filter did not replace. A forwarded verb now gives none to a message that has a return folder.

**Tests.** Four new cases of `ReturnFoldersTest` failed without the fixes. `stale_copy_to_trash_loses_source`, `reverted_undo_loses_forwarded_mail` and
`stale_trash_copy_ends_pending_return` in `bug-tests/undo` exit with 0. The model of `UndoPropertyTest` follows all four, and the fault checker pending-5.

The surplus messages, [pending-2 to pending-4](pending-2-3-4-surplus-returns.md), were fixed later.
