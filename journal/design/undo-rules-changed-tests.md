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
with a verification from position 0. A tester (a model) that wrote none of the rules compared its checks with those of 0.3.0:

| Lost check | `UndoPropertyTest` | Restored in `CutoverOracle` |
| --- | --- | --- |
| A shown message keeps its ids | Requires only some message with its bytes, and equality with the port | Yes, per message |
| `filter` or `verb-cancelled` | Accepts either if a cutover follows the cancelled verb | Yes. Either is accepted only if an earlier repair also cancels that verb, or it changed the message without naming or creating it. |
| The reasons of rules 4, 5, 9, 10 and 12 | Exact, unless the event may precede the family's start | No. That exception stays unchecked, because it needs a second implementation of rule 3. |
| The discard marks | Not in its cutover checks | Yes, from the verdicts in force |
| The compensation mark; a disabled rule is detected | Yes | Not needed |
| Undos of rules versions 1 and 2 | | No: those left replay. |

The restored checks detect two mutations within 1,000 histories: a reason that ignores cancelled verbs, and a `Fetch` that never reinstates.
Their first version failed for seeds 3597 and 4607, where a cutover removes a shown duplicate together with its folder.
Rule 11 specifies that, and another message has the bytes, so the check allows it.

Seed 16657 with `ConfirmSeen` is the same case at an *earlier* cutover, and the oracle was wrong. The user copies 6.0 from INBOX to Junk
(29.0), renames a folder to Old, moves the copy there, and flags it. Undo 5 cancels the rename and the move, so rule 4 takes the flagged
copy from Junk to INBOX, beside 6.0. At undo 4's replayed cutover it is excess and Old is missing, so rule 11 removes it. A later `Copy`
creates Old again, and the oracle looked for the folder only after the new cutover. The email keeps 6.0, and the notice lists the compensation.

The oracle now computes the repaired timeline's folders, and applies the exception at each cutover. Exempting every message whose
email has another one would also pass, but would no longer check that ids survive.

## Verdicts on the three unlisted results

All three stand, and the changelog names them.

| Result | Python model | The promises |
| --- | --- | --- |
| A second message that was only listed is removed. | The same. It stays if it was opened, or if the first was opened and deleted; a revert restores it. | No write of the user is lost, the email keeps its `EMAILID` in INBOX, and the notice lists a compensation. 0.3.0 did the same to a delivered second message (example 23). |
| A forwarded move to Trash returns to INBOX. | The same. A second deletion, by the current UID, is final. | It overrides an acknowledged `MOVE`, which is allowed only as a compensation that the user is shown. The follow-up notice is that. The cost is deleting a read email twice. |
| A repaired keyword spelling is ignored. | Not compared: no example has two spellings. | Keywords compare without letter case, so no action or identity changes. 0.3.0 respelled one only if the message changed for another reason. |

## Verdict on the limit of 16,384 messages

**It loses mail that 0.3.0 keeps.** The model has no such limit. Fifteen `COPY 1:*` commands into the same folder exceed it.

| History of an unopened email with 16,385 messages, misfiled into Junk | 0.3.0 | As first implemented | Now |
| --- | --- | --- | --- |
| Junk is emptied; repair | INBOX | Nothing | INBOX (`LargeFamilyTest`) |
| All are in Work; repair; Work is emptied | INBOX, from reading `ReturnFolders` | Not run | **Nothing** (family-1). A verification reports the difference. |

Both were run on the replay module's in-memory mailbox, where 16,384 messages leave one. Replay dropped the guard after each record,
although the limit only bounds stored rows. It now drops it only from the cutover's result.

family-1 is open. Removing the limit would fix it, but each write to a guarded message reads its whole family on the apply thread, and that cost
was not measured for larger families. Another option is to keep the guard on a bounded subset, as `GuardAdoption` does, at the price of an unneeded return.
