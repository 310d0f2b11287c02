# quorum-6, record-4: kept data omitted or misfiled mail

Found by an independent tester (a model). A queued forward lay among the discarded spam. Mail that an undo or a sender's repeat had returned was in no Maildir, but the lost undo's notice was.

**Cause.** `MaildirDump` ignored the outbox, and selected by message id, which such a message shares with its first delivery.

**Fix.** It writes an email with a fallback to INBOX, adds the `restored` records of later cutovers and the messages of later repeats, omits notices,
and logs the undos. Selecting by arrival alone would have kept every moved message, and missed a staged cutover whose rows precede the shared position.

**Cost.** One row read for each kept or moved message.

**Test.** `UnsentMailTest.discardedReplicaKeepsAQueuedForwardInInbox` and `discardedReplicaKeepsOlderMailThatHasReturned`
