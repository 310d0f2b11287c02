# quorum-3, assumptions-1, stress-12: one user or shard delayed all outgoing mail

Found by an independent tester (a model). A stopped shard blocked all 16 senders. 1,500 deferred forwards delayed others by minutes. One mailbox's late forwards aborted an undo.

**Cause.** Senders retried reports without a limit, all attempts shared one FIFO, and the limit of outbox changes threw a plain exception.

**Fix.** Reports retry without a thread. `TaskQueue` prefers first attempts, and bounds the connections of a mailbox and of all retries. The backoff
follows from an entry's age, so it needs no memory and survives a failover. A backoff by recipient was rejected: Postfix reports a sender's
problem at `RCPT`, so one such email would hold back the others. The limit now makes the mailbox oversized.

The first version sent the next email without waiting for the report. A crash could then repeat several emails for each connection, and the
fault tests' relay would have reported that. The sender now waits 500 ms, and then closes the connection.

**Cost.** A deferred entry waits up to 5 minutes. Each 9 emails need a new connection.

**Test.** `RelayProtocolTest`, `ShardOutboxTest`, `UserFilterUndoTest.tooManyLateForwardsMakeTheMailboxOversized`
