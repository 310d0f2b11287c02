# The console made wrong statements

**Found by** an independent tester (a model) in the area console, in a browser with a second operator.

| Bug | How it showed, and cause | Fix |
| --- | --- | --- |
| console-1 | Only a verdict's first folder was compared, so other flags or a second copy counted as unchanged | `partly_changed` counts them, in `filter test` and the report. The report shows INBOX for a missing folder. |
| console-2 | A filter that was set during the confirmation ended the repair's range without a new revision | The console compares the forecast again before it commits, and the summary shows the end |
| console-3 | Every new undo was acknowledged silently | One that follows a known undo is announced |
| console-4 | A displayed time lacks milliseconds | "Repair until" includes the second; "Repair from" in the rewind point's second means that point |
| console-5 | A prepared revert or cancellation outlived its rewind point | Another point drops it |
| console-6 | Session storage belongs to one node's origin | The link to another node removes the token |
| console-7 | A previewed script forgot which filter was active | The undo's superseding filter gives the warning |
| console-8 | A reload lost the answer that would have discarded the draft | The request is noted first, and a poll recognizes its undo |
| console-9 | The last latency sample counted as current | Only that of the latest poll does |
| console-10 | The opener's name stood beside the commit's time | The row says "Opened by" |
| console-11 | A draft lost its scope in another operator's undo | It is offered only for the same scope |
| console-12 | Several small statements | The stale banner has the cluster's time; a failed range shows no old totals; the summary, the test's range and the notice's title are complete; new purges are listed; a dialog closes with its view |

Three remainders were fixed later:

| Bug | Remainder | Fix and test |
| --- | --- | --- |
| console-2 | A filter could become active between the console's comparison and its commit | The commit names the active filter, and the coordinator compares it (`CommandsTest.commitIsRefusedIfAnotherFilterHasBecomeActive`). |
| console-6 | An operator who typed another node's address stayed signed in at the first | The token survives only a reload (`ConsoleIT.leavingThePageSignsOut`). |
| console-12 | Run test answered for a range that Replay refuses | The coordinator validates the range first (`AdminServerTest.filterTestRefusesTheRangeThatAnUndoWouldRefuse`). |

The tests of console-2 and console-12 failed without their fix.

**Tests.** Seven new cases of `ConsoleIT`, and the end of `marksFiguresAsStaleAndLinksToOtherNodesWhenItsNodeStops`. Of console-12 they
cover only the new purge and the dialog.

The seven cases ran once with the console's JavaScript of 05d51b9 and the fixed server, and all failed. With the fixed JavaScript,
all passed. Both runs used a browser timeout of 20 seconds instead of 3 minutes. A case stops at its first failed check, so the
checks in the last column were not seen to fail.

| Case | Failed at | Not reached |
| --- | --- | --- |
| `verdictThatDiffersOnlyInFlagsCountsAsChanged` | The report's "INBOX with other flags" (console-1) | |
| `laterFilterStopsTheConfirmedCommitAndIsShown` | The commit's refusal (console-2) | The summary's end (console-2), console-7, the dialog |
| `replacementUndoIsAnnouncedAndTakesNoDraftWithAnotherScope` | The notice of another scope (console-11) | console-3 |
| `displayedTimesIncludeTheirMessage` | The count of changed messages (console-4) | |
| `anotherPointDropsThePreparedRevertAndNewPurgesAreListed` | "Opened by" (console-10) | console-5, the new purge |
| `reloadBeforeTheAnswerKeepsNoSentDraft` | The empty draft (console-8) | |
| `latencyIsUnknownWithoutAFrontend` | The chart's "p99 unknown" (console-9) | The statistic's "Unknown" (console-9) |

The first case's check of the filter test, "1 of 1 delivery", passed with the old JavaScript. Neither the server's part of console-1
nor the check for console-6, in `marksFiguresAsStaleAndLinksToOtherNodesWhenItsNodeStops`, was run without its fix.

Refusing an empty `domain` parameter had broken the Notice page's Save, which sent one. `wordsTheNoticeAndRequestsARescan` showed that.
