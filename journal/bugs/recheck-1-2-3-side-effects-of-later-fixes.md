# recheck-1, -2 and -3: wrong answers that later fixes introduced

**Found by** an independent tester (a model), who reviewed the fixes of paging-1 to -6 and rules-1 to -6. Release 0.2.0 passes all three scripts.

| Id | What showed | Cause | Fix |
| --- | --- | --- | --- |
| recheck-1 | A `STORE` with 1,500 ranges flagged all 3,000 moved messages, and the notice listed 1,000 as `not-forwarded`. | The leader cut `unlisted_ranges` at 1,000, but the shard reported all `spanned_uids`, which a later page then forwarded. | The spanned UIDs from the cut on return to the front-end. A page also never passes the request's last spanned UID. |
| recheck-2 | `filter test` of the active script predicted INBOX for a discarded duplicate. | It ignored every correction of an undo after its first delivery. | A correction stores the position of the delivery that tracked the id, and counts if that precedes the tested range. |
| recheck-3 | An undo with `--until` restored a later duplicate although its original remained. | Every correction counted as a missing original. | The duplicate returns only if this timeline discards the delivery at that position, or the correcting undo is reverted. |

**Tests.** These failed without the fixes: `PagedWriteTest.writeWithOverAThousandRangesReportsNoUidThatItForwards`, and in `MailboxTestsReplayTest`
`filterTestSeesAnOriginalThatAnUndoRestoredBeforeItsRange` and the first case of `duplicateOfARestoredOriginalReturnsOnlyIfThatIsDiscarded`. No test covers the
bound by spanned UIDs. `many_ranges_report_forwarded_messages.py`, `filter_test_ignores_restored_original.py` and `bounded_undo_restores_duplicate_beside_original.py` exit with 0.

**Cost.** A correction row has one more number. Only unreleased builds wrote the shorter row, which is no longer read.

## The testers' leads

Each fix has a Java test that failed without it. None has a script.

| Lead | Outcome | Test |
| --- | --- | --- |
| A version 3 repair or rescan inside a version 2 filter's range splits the tracked ids. | Confirmed with a filter, as a loss: the new repair discarded the original, and the old filter still discarded its duplicate. That email no longer tracks its ids for the old filter. A rescan takes the same path, and was not run. | `MailboxTestsReplayTest.duplicateInAVersion2RangeReturnsIfALaterUndoDiscardsItsOriginal` |
| Any variable keeps a script from discarding a repeat of release 0.2.0. | Confirmed. Now only a variable in a field's name does. | `RepeatReplayTest.variableKeepsARepeatOfAnEarlierReleaseOnlyIfItNamesAField` |
| A spare message takes its flags to INBOX. | Confirmed. It now gets those of its new folder's target. | `RuleDetailsTest.spareMessageDoesNotTakeItsFlagsToInbox` |
| A replaced follow-up notice loses its user's flags. | Confirmed. The new one takes them over, apart from `\Seen` and `\Deleted`. | `StaleSessionTest.followUpTakesOverTheFlagsOfTheOneThatItReplaces` |
| `undo verify` says "failed" when a new undo interrupts it, or history is reclaimed. | Confirmed against a mock API. It now says which; the exit status stays 1. | `CommandLineTest.aVerificationThatDidNotPassSaysWhy` |
| A `COPY` by number warns wrongly if the view holds a message's old and new UID. | Read, and left. The warning says that a named message no longer exists, which is true of the old UID. | |
| `markRedirectDeleted` revives the marks of older redirects. | Read, and left. Such an expunge still needs a UID under which a client had marked the message, and a `\Deleted` that a completed move has set since. | |

A history run of that tester (43,457 deliveries) had 42 cases of a lost flag. The four that were traced were replaced follow-up notices, which its checker took for one message.
The other 38 were not read.
