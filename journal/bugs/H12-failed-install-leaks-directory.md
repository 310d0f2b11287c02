# A failed install left a directory of hard links (H12)

**Found by** the fault campaign (journal/design/fault-campaign.md, bug 10).

**How it showed.** A replica that failed every start gained one database directory per attempt, until its process restarted.

**Cause.** `Database.replaceWith` moved the new generation into place and deleted the previous one, even if the new one
did not open. Nothing deleted the new one.

**Fix.** A generation that does not open is deleted, and the previous one stays current. One that opens but whose rows
cannot be decoded stayed too, because `ShardStateMachine.reopen` leaked its write buffer. That is closed now, as are the
cursors that `WriteBuffer.scan` and `OverlayRows.scan` leaked on a failure; those two have no test. No cost.

**Tests.** `CheckpointScanTest.failedInstallKeepsTheRowsAndLeavesNoDirectory` and `FailedInstallTest`, which failed without
the fix. The bug has no script.
