# A gap shortened the stages that were committed after it (vault-9, quorum-4)

**Found by** two independent testers (models).

**How it showed.** An undo of one domain was staged for one mailbox. After a backup restore or a lossy forced recovery, the faulty
filter discarded more mail, and the operator committed the rest. That mail stayed discarded, and the undo ended without an error.

**Cause.** A gap ended the ranges of every commit that had begun, because the lost entries may have finished it. A staged undo has
begun for days, and had one start time for all its stages.

**Fix.** From feature level 5 the coordinator records when each stage, and the rest, was requested. A shard stores an end for each
stage that precedes a gap (`StageRanges`), and a mailbox gets the end of the first stage that contains it (`ReplayPlans`). The undo's
`error` names the shards that shortened a range, and the time.

**Rejected.** One end for the shard that the next stage lifts: a shard that has lost a stage gets it in one step with the rest, and a
verification would replay the earlier stage's mailboxes with the longer range.

**Cost.** A commit that a recovery interrupts now exits with 1 if a range was shortened, even if no mail followed the gap.
A gap that a shard logged below level 5 has ended the ranges of the whole scope. The first stage that is requested at level 5 moves that end
to the earlier stages (`StageRangesTest.gapBeforeTheUpgradeShortensNoLaterStage`). A rescan's end is not restored: it moves only if the shard had lost the rescan.

**Tests.** `StageRangesTest`, `StagedCommitsTest`, `UndoTaskTest`; `history/restore_cuts_range_of_staged_undo.py` and `recovery_shortens_later_stage.py`.

**A fault of the first fix.** The commit added its stages to the repair, so `ReplayCache` no longer matched it, and every commit repeated the
preview's replays. It showed because a test of cached replays passed without its own fix.

**horizon-5.** A tester (a model) found that `undo verify` cleared that `error`. The text is now also the undo's `omission`, which the status and the
report keep (`StagedCommitsTest.omissionOutlastsAVerification`).
