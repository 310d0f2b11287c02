# Java tests whose expected results changed with rules version 4

No change makes a test expect less mail, except example 6, which loses a second copy in Trash. "Listed" means that the
table of results that differ from 0.3.0 had the row before the rules were implemented.

| Test | 0.3.0 | Now | Listed |
| --- | --- | --- | --- |
| `UndoRulesIT.example6CopyToTrashIsNotHandling` | INBOX and Trash; `restored` | INBOX; `moved` | Yes: moved to Trash by `COPY` |
| `ReturnFoldersTest.mailReturnsToItsRenamedHome`, removed after the undo | INBOX | Paid | Yes: the home is renamed |
| The same, removed before the undo | Bills, created again | Paid | The same row, with another old result |
| `ReturnFoldersTest.cancelledOpeningProtectsTheSourceOfADeletedForwardedCopy`, by `MOVE`, before the cancellation | Nothing | INBOX | By its cause only: a forwarded deletion starts a guard, as in "old UID in INBOX moved to Trash". The final result is unchanged. |
| `ReturnFoldersTest.emailSurvivesACancelledCopyWhoseSourceIsDeletedInInbox`, three of four variants, after the cancellation | Archive | INBOX | **No.** The copy was kept live, so the deletion ends no guard (rule 8), and rule 9 returns the source. The final result is unchanged. |

These follow from [building no cutover below level 4](guards.md#a-commit-during-the-upgrade):

| Test | Before | Now |
| --- | --- | --- |
| `ReleasedStageTest.cutoverWaitsForTheUpgrade` | A small cutover was built at level 1. | None is built before level 4. |
| `UpgradeIT`, an undo that the previous release replayed | It committed across the rise. | The commit is refused until the rise and another replay. |
