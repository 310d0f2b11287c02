# A group's unprotected message, and two faults of retired UIDs (model-1 to model-4)

**Found by** an independent tester (a model), area undo rules. Each begins with mail that a filter misfiled to Junk. The fixes are under rules version 3 and feature level 3.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| model-2, model-3, losses | A client's copy is cancelled and reinstated. Emptying the original's folder and then the copy's loses the email | The first removal relied on a message that had no pending return on the later timeline | A removal passes its pending return to a remaining message, and records which, so every timeline does the same |
| model-1 | After a revert, a `STORE` of `\Deleted` that names a message's old and new UID is skipped | `Selector` kept the lower, retired UID | The present UID [takes precedence](model-1-retired-uid-shadows-live-uid.md) |
| model-4 | A skipped forwarded deletion makes mail unread that was opened in INBOX | Only an opening while displaced cleared the mark of a gained `\Seen` | Every opening does |

**Cost.** Unopened mail that its user moved from INBOX to another folder can take over a copy's pending return, and then returns once.

An original that is deleted in INBOX has no pending return to pass on. That case has [its own fix](group-1-2-3-protection-across-undos.md).

**Tests.** Four new cases of `ReturnFoldersTest` failed without the fixes. `reinstated_copy_loses_return_folder`, `abandoned_group_row_suppresses_return`,
`retired_uid_shadows_live_uid` and `skipped_stale_deletion_clears_seen` in `bug-tests/undo` exit with 0. The model of `UndoPropertyTest` has the same changes, by the same author.
