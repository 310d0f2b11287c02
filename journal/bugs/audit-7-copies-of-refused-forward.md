# audit-7, session-3: a refused forward's messages differed between timelines

**Found by** independent testers (models). Nothing was lost.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| audit-7 | A refused forward went to INBOX. One undo added a copy in Archive, which the user moved to Sent, and a second also added one in Drafts. The move then applied to that one. | `Fallbacks.releaseId` gave the copy that had ordinal 0 the lowest free ordinal, which depends on the number of targets. | It takes the next ordinal, and the later ones follow, as if the delivery had reserved the INBOX message's. |
| session-3 | `undo verify` failed after the relay had refused the forward of a sender's repeat, to which the site filter gave other flags. | Live, each entry has its own fallback. A plan kept only the first delivery's for each email. | A plan keeps one for each action. |

Reserving the ordinal at the delivery was rejected: a catch-up has planned that before the refusal arrives.

**Cost.** None. Both change only verbs of feature level 5.

**Tests.** `UnsentMailTest.writeToARepairsCopySurvivesAFurtherCopy` and `refusedForwardOfARepeatHasTheRepeatsFlags`, which failed without the fixes.
