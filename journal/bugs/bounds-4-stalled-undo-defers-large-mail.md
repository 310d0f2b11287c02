# bounds-4: an undo that could not advance refused large mail without a time limit

- **Found by:** an independent tester (a model), area `bounds`.
- **Symptom:** a rescan waited for its scanner. Two hours later, a 40 MB email whose upload took over 1.4 s still got `451` on every attempt.
- **Cause:** the upload deadline of [B2](B2-large-write-during-undo.md) ended after an idle hour, but any pending step counted as active. A step that
  waits for one shard is pending too, and so deferred the large mail of all shards.
- **Fix:** the hour counts from the step's start or from its last progress, which is a new maximum of a shard's completed mailboxes and scans. Repeated
  work and a new coordinator leader's first reports do not count, so failovers cannot extend the hour. The time is only in the leader's memory.
- **Rejected:** counting from the step's start alone, which would drop the 2 s bound on writes for a healthy step of over an hour.
- **Cost:** after an hour without progress, and in an older step from a coordinator failover until the next progress, a large upload can take over 2 s.
- **Remains:** a step that keeps advancing, such as a slow rescan, defers such mail until it ends. That is the cost of B2.
- **Test:** `CoordinatorTest.stepWithoutProgressIsInactiveAfterAnHour`, in which the shard never answers, failed without the fix.
  `UndoTaskTest.onlyANewMaximumOfCompletedWorkIsProgress` tests new code. `history/blocked_undo_defers_large_mail.py` failed before, and now gets `250`
  three times. `history/large_delivery_exceeds_write_limit.py` still passes. A blocked shard was not run on a cluster.
