# relay-3, relay-4: an undo returned a refused forward that the user had deleted

Found by an independent tester (a model). The fix of outbox-2 and outbox-5 had caused both.

| Id | Showed after | Cause | Fix |
| --- | --- | --- | --- |
| relay-3 | A repair that adds or removes a site filter's copy | The INBOX message's ordinal followed the number of site targets, so the user's verbs named another copy. | The verb records the live ordinal. In replay the INBOX message takes it, and a message that has it takes a free one, as in rule 5. |
| relay-4 | An undo that removes the first of two refused forwards | The plan skipped that refusal, so the second delivered the email again. | A refusal that had an effect live has one in each plan whose delivery has a forward or rejection and no copy. |

A fixed ordinal was rejected: the first delivery's own INBOX message would have needed it too, which changes the ids of every cancelled forward.

**Cost.** The email stays in INBOX if an undo removes the refused forward and leaves one that was sent.

**The rest of relay-3.** If one undo removed both the forward and the site's copy, a deleted email returned to INBOX. The repaired delivery had started a
guard with that home, and the user's deletion did not end it, because it left the copy. The refusal now ends that guard, since the user has the message in
INBOX from then on. Rule 10 keeps the copy that the user may have relied on, as it does without a forward. The test's fourth case failed without that.

**Test.** `UnsentMailTest.writesToTheInboxMessageSurviveAChangeOfTheSiteCopies` and `secondRefusalAfterAnUndoReturnsNoDeletedEmail`
