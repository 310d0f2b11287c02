# A user filter was not installed in a dormant mailbox

**Problem.** `undo run --mailbox A --user-filter FILE` committed without an error and installed nothing if the mailbox had no verb since the
rewind point. Four places assumed that only a verb in the window can lead to a change: the listing, the replay step, the commit's dormancy
test, and the replay's catch-up, which created the scripts' plan.

| Option | Result |
| --- | --- |
| Refuse the repair | The outcome would depend on whether one email happens to arrive before the commit. |
| **No mailbox is dormant for a repair that installs a script** | Chosen. Such a repair has one mailbox, so it costs nothing. |

The console had a related loss: its draft lacked the user filter, so a revised or reused repair was sent without it.

Tests: `UserFilterUndoTest.userFilterBecomesActiveInADormantMailbox`, `ConsoleFeedbackIT.revisionKeepsTheUserFilterUnlessItIsDeselected`.
