# vault-6, forward-twice: a restore or a lossy recovery repeated forwards

Found by an independent tester (a model). A survivor sent what it still had queued, and a restored cluster sent the late forwards of a running commit again.

**Cause.** Only the restore ended entries, and only those that were queued at its instant.

**Fix.** An entry that precedes a lossy gap gets no claim, and the leader ends it as refused, in pages and without a relay. That replaces the
restore's own step. Ending them in the gap's command would have been one unbounded batch. The gap also marks each open undo, whose late forwards
of earlier mail are then recorded as ended, so that no later undo sends them.

**Cost.** Mail that the lost timeline had not sent goes to INBOX instead, about a second after the shard serves. After a gap below feature level 5, a commit that had begun is marked when its next stage is
requested at that level. An undo that had only been replayed is marked by the replay that the upgrade requires, even if it was opened after the gap, because
release 0.4.0 stored nothing that orders the two (`UnsentMailTest.undoThatWasOpenAtAGapBeforeTheUpgradeForwardsOnlyLaterMail`).

**Test.** `UnsentMailTest.lossyGapEndsOnlyEarlierEntries` and `undoThatWasOpenAtAGapForwardsOnlyLaterMail`
