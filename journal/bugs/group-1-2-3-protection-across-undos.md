# A later undo takes a message's protection (group-1 to group-3, and the rest of model-2)

**Found by** an independent tester (a model), area copy groups; the rest of model-2 by reading the code. Each begins with mail that a filter misfiled to Junk.
The fixes are under rules version 3 and feature level 3.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| model-2, loss | The original is deleted in INBOX, its copy is cancelled and reinstated, and emptying the copy's folder loses the email | The copy did not exist at the replayed cutover, so it got no pending return. Nor did a cancelled forwarded copy | The copy keeps the pending return that it had live |
| group-1, loss | Mail is moved and copied through an old UID. After a revert both go through Trash, and the next repair returns neither. A cancellation in place of the revert does the same | The second `Cutover` listed the message for another return folder, and so ended the return folder INBOX | A `Cutover` records each return folder, and ends only that one |
| group-2, duplicate | A copy inherits `\Deleted`, both messages are expunged, and both return to INBOX | Rule 7 ignored groups | The copy passes its return folder to a remaining message and is removed |
| group-3, loss | A client opens the mail. The owner deletes a forwarded copy and then its source. Cancelling that client returns neither | The guard for the source of a deleted copy ran only live | The verb records that no copy remained, and replay then counts the source as not copied |

**Failed first.** For group-3, skipping only the forwarded move to Trash still lost the email: the source stayed handled, so emptying Trash removed it.

**Cost.** A `Cutover` has about one more byte per listed message. A second repair to another folder returns unopened mail that went through Trash after the first.

**Not covered,** by reading the code. A cancelled copy of a source that was not displaced gets no pending return at a replayed cutover. An expunged copy that a
cancelled verb has named still goes to its return folder beside its source.

**Tests.** Ten new cases of `ReturnFoldersTest` failed without the fixes. The model of `UndoPropertyTest` has the same changes, by the same author.
`revert_ends_return_folder_of_stale_copy`, `copy_of_deleted_message_returns_beside_source` and `cancelled_opening_loses_source_of_stale_copy` in `bug-tests/undo` exit
with 0. The rest of model-2 has no script.

`redoRestoresOneMessageOfALargeGroup` passed without the guard for groups above 32, because rule 6 then deleted the expunged copy. Its new case leaves that copy
unexpunged, and fails without the guard.
