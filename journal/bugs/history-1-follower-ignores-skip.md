# history-1: followers cut over skipped mailboxes

- **Found by:** an independent tester (a model), area `history`.
- **Symptom:** with three storage nodes, `undo commit --skip` for 1,000 of 2,000 mailboxes exited with 0, but 409 of them were cut
  over and lost the mail that the repair discards. They were then reported as skips that came too late.
- **Cause:** only the leader's `StepWorker` knew the skipped ids. `TaskDispatcher` gave skipped mailboxes to followers, and nothing
  checked the parts that came back.
- **Fix:** three checks, because any one can be missing or late.
  - `StepDriver` moves skipped mailboxes to the queue that only the leader takes from, and drops a follower's part for one. This
    needs no feature level, and also holds with followers of release 0.2.0.
  - `FollowerWorker` reads the skip list when its session opens, which helps under a leader of release 0.2.0.
  - From feature level 3, `CutoverApplier` does not apply a part that is logged after the skip.
- **Cost:** one account lookup per part on the apply thread, only while an undo has skipped mailboxes.
- **Tests:** `SkippedMailboxTest`; its cases failed without the fix. `UndoPropertyTest` now skips random mailboxes.
  `follower_cuts_over_skipped_mailbox.py` exits with 0.
