# undo-10, undo-11, undo-12, W1: wrong or failing reports of an undo

Found by an independent tester (a model), area `undo`. The developers had noted W1.

| Bug | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| undo-10 | `undo report --mailbox` and `undo inspect` answered 413 for 8,192 changes. | The shard's `changes.json` went through the parser for request bodies. | `Json.embedObject` passes its arrays on as text. | `UndoJsonTest` |
| undo-11 | `undo inspect` showed a deleted mailbox as restored, although the undo did not reach it. | The empty diff had `deleted` unset. | It has the mailbox's own state. | `InspectionTest` |
| undo-12 | `operation list` showed a deletion as cancelled for a skipped mailbox. | `CommittedUndos` checked only the scope. | It also checks the skips, less the late ones, for a repair and for its reverts. | `CommittedUndosTest` |
| W1 | `undo report --unchanged` showed no old folder for an email that an earlier undo had restored. | It took the folder from the `Deliver`. | An earlier cutover's record replaces it. | `UnchangedEmailsTest` |

Each test failed without its fix, and the four scripts exit with 0. For W1, an earlier undo that changed the verdict without changing the
message still leaves the recorded folder.
