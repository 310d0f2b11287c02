# B2: a large delivery took over 2 s during an undo

**Found by** a model that read the project's records.

**Symptom.** With an undo open, 45 MB to 100 recipients were answered after 9.5 s. P6 allows 2 s, or a retryable refusal.

**Cause.** Each chunk of an upload has a timeout, but the whole write had none.

**Fix.** The coordinator's heartbeat tells front-ends that an undo is active. They then send no chunk later than 1.4 s after the end of
the data (`UploadDeadline`). An upload is invisible, so the sender gets `451`, or a closed connection if some shards had finished. `APPEND`
has the same limit. An open undo stops counting after an hour without a step: it delays nothing, and would otherwise defer
large mail until its sender bounced it.

**Cost.** An email whose upload always takes longer is deferred until the undo has ended.

**Limits.** The reply waits for the chunks in flight and for the storing command, which have their own timeouts of 2 s. So a disk or a
machine that stalls can still exceed the limit. A front-end learns of a new undo within half a second.

**Tests.** `EmailUploaderTest.slowUploadIsRefusedOnlyDuringAnUndo` and `CommandsTest.openUndoIsActiveUntilItHasBeenIdleForAnHour` test new
classes, so they could not run without the fix. `history/large_delivery_exceeds_write_limit.py` exited with 1 before, and now exits with 0.

## Without a coordinator, the deadline never ended

A model found this by reading the code. Only the coordinator's leader cleared a front-end's flag, so large mail stayed deferred for as long as the coordinator had no
quorum. A report now expires after 30 s (`UndoActivity`). `UndoActivityTest` tests that new class, so it could not run without the fix. It was not run on a cluster.

A retry uploads the email again, so one that needs over 1.4 s on a shard makes no progress there until the undo ends. That is the cost above: P6 allows only an answer
or a retryable refusal within 2 s, and the sender keeps the email.
