# fence-1: a recovered shard lacks a pending snapshot, and drops a lost commit that names it

**Found by** an independent tester (a model).

**How it showed.** One shard was stopped, so a snapshot stayed pending. Another shard lost it in a forced recovery, with a commit that had it as `--until`.
The restored email was discarded again, and the undo was `committed` without an error.

**Cause.** The catch-up sent only completed snapshots, and the snapshot's own task does not return to a shard that has answered. A refused step was only logged.

**Fix,** from feature level 5.

- The catch-up includes pending snapshots. One that was accepted after the last gap gets the position of its time, so that it follows the verbs before it.
- A lost commit that the shard refuses, or repeats without some mailboxes, is added to the undo's `error` and `omission`. A running commit gets a new sequence instead, so that its task asks the shard again.

**Not covered.**

- A shard also refuses a commit whose record has expired. A commit that began before the shard's horizon is therefore only logged.
- The report is logged at the end of the catch-up. A change of the coordinator's leader at that moment loses it.
- A pending snapshot that the coordinator has adopted is not sent, because its position follows another rule. A commit that needs it is reported.

**Regression, before the release.** An independent tester (a model) found by reading that `horizon_ms` was set at every feature level and logged with an adoption,
on which a coordinator's replica of 0.4.0 would halt. It is now set from level 5 and never logged. Tests: `CatchUpTaskTest.adoptionOmitsTheHorizon`, `ForcedRecoveryTest.catchUpReportsTheHorizonOnlyFromFeatureLevel5`.

**Cost.** Three fields in the catch-up's messages.

**Tests.** `history/fence_catch_up_omits_pending_snapshot.py`, and new cases in `CatchUpTaskTest`, `ConcurrentUndoCommandsTest` and `HistoryGapTest`. The report was not tried on real processes.
