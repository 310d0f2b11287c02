# A commit's time estimate did not fall (estimate-1)

**Found by** an independent tester (a model): "99%, 2 min 12 s left" just before a commit of a million mailboxes ended.

**Cause,** by reading. The estimate compared the replayed verbs with all verbs since the rewind point. That total grows with the commit's own cutovers,
and includes mailboxes that are out of scope or unchanged, so it is never reached.

**Fix.** The lower of the estimates by verbs and by mailboxes. The second leaves out dormant mailboxes, which count as done at the start.

Mailboxes alone were rejected: the longest histories come first, so the early estimate would be many times too high.

**Test.** `UndoJsonTest.estimateFollowsTheRemainingWork`. In its first case the old formula gives 100 s for 1 s. The million-mailbox run was not repeated.
