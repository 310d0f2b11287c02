# small-undo: the undo of one mailbox waited for a cluster-wide commit

- **Found by:** the developers, as a limit of [concurrent undos](../design/concurrent-undos.md).
- **Symptom:** the helpdesk's commit waited until its shard had finished the other, and indefinitely while that was paused or had a failed mailbox.
- **Cause:** a mailbox has one overlay, and whole commits excluded each other to protect it.
- **Fix:** from feature level 5, a commit of listed mailboxes begins at once if none of them has an overlay. It reserves them in the wider commit's state until its step ends (`NestedCommits`).
  The wider commit defers those mailboxes, and its parts for them do not apply. Afterwards it replays them again, as it does after a cutover between two stages.
- **A trap:** the plan for inspecting a committed undo omitted a higher undo that ended later, although that can now have cut the mailbox over first. Every commit now records its start.
- **Cost:** one read of the undo's state per commit task. The wider commit waits for a nested one that is paused.
- **Tests:** `ConcurrentUndoTest.commitOfAMailboxOvertakesThatOfAll` and `nestedCommitCanBeInspectedAfterALaterUndoHasPrecededIt`.
  `WorkDistributionTest.nestedCommitSurvivesChangesOfLeader` passed with `-Dnesting.runs=200`.
