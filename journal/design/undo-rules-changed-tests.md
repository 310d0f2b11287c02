# Java tests whose expected results changed with rules version 4

Only model-6 takes an email's last message from a test; some others lose a second copy. "Listed" means that the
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

## Scripts and checkers

| Test | 0.3.0 | Now | Listed |
| --- | --- | --- | --- |
| `undo/earlier_cutover_duplicates_archived_message` | Archive and INBOX | Archive | Yes: rules-5 |
| `CheckerTest`, a live return and then a revert | INBOX | Nothing, or Junk once listed | Yes: model-6 |
| `CheckerTest`, four cases of `\Seen` on returned mail | Depended on the cutovers since | As when the guard started | By its cause: rule 9 |
| `CheckerTest`, a forwarded opening and then a deletion | Nothing | INBOX | No; it keeps more mail |
| `CheckerTest`, the cases of rules versions 1 and 2 | | Deleted with those versions | |
| `MessageStateTest`, emptying Archive after the cutover | Nothing, as in version 2 | INBOX | The verifier was behind 0.3.0 |
| `UndoPropertyTest` | 10,500 histories; a disabled-rule check for a superseding filter | 2,500, and 1,600 of steps; none | To run in about 90 s |
| The same, a record's reason | Exact | Either of two, if the event precedes the family's start, or a cancelled verb changed only its folder or guard | The port has no starts |
| The same, uploads with other bytes while history expires | | Checked by the invariants, and not compared with the port | The server forgets such a link with its `Append` |

## Independent check

The author of the Java model read each changed expectation of `ReturnFoldersTest`, `UndoRulesIT`, `RuleDetailsTest` and `WorkedExamplesTest` against the
specification. Each follows from a rule, and none leaves an email without a message. Four kinds were not in the table, and are now in the changelog: a listed second message
that a repair removes, `\Seen` after a later download, an opened message moved to Trash by its old UID, and a cancelled copy whose source was deleted in INBOX.
A repair that changes only a keyword's letter case no longer respells it.

## The replay module

All are in `RuleDetailsTest`, except the first. The names are those of 0.3.0.

| Test | 0.3.0 | Now | Listed |
| --- | --- | --- | --- |
| `WorkedExamplesTest.example06…`, `movingUnreadMisfiledMailToAProgramsOwnTrashIsADeletion` | INBOX and the trash | INBOX | Yes: moved to Trash by `COPY` |
| `rescuedMessageDoesNotJoinASecondOneOfItsEmail` (two of four), both `spareMessage…` | Both folders | Archive | Yes: rules-5 |
| `copyOfAVersion2RepairIsAFallback…` | Archive | INBOX | Yes: core-1 |
| `mailThatWasOpenedAfterItWasMarkedReadReturnsRead` | INBOX, read | INBOX, unread | By its cause only: rule 9, as in "marked read in Trash" |
| `appliesAForwardedDeletionAfterAForwardedReading` | Trash | INBOX | **No.** It tested version 2's opening after 2 s. |
| `secondMessageOfAnEarlierRepairStaysInItsFolderOnceShown` | INBOX and Archive | INBOX, with a notice | **No.** Rule 5: a `Fetch` reinstates nothing beside another message, as in example 23. |
| `keepsTheRepairedSpellingOfAKeywordWithoutReportingIt` | `$later` | `$Later` | **No.** Another spelling does not make a delivery differ (rule 2). |
| `RepeatReplayTest.repeatedReplayAdoptsThePresentRules`, at level 2 | One wrong change | None | Versions 1 to 3 left replay. |

`ReplayPropertyTest` compared each undo with `FullReplay`, which ran the old rules over a whole mailbox. It now compares
with a verification from position 0. It no longer checks reasons, the survival of shown messages, undos of earlier
versions, or that disabling a rule is detected: `UndoPropertyTest` and `tests/undo-model` check the rules themselves.
