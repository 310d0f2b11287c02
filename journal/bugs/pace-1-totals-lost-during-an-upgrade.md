# pace-1: a commit that continues under an upgraded leader loses its totals

**Found** by an independent tester (a model). It was a regression of the unreleased unsummed totals.

**How it showed.** A paused commit of 2,000 changed mailboxes resumed after its leader had been upgraded from 0.4.0. All were repaired, but the
undo reported 534. That leader also cut mailboxes over before the feature level rose, which the upgrade guide rules out.

**Cause.** I had assumed that parts exist only at the latest level, because `CutoverBuilder` waits for it. But the leader also logged the parts that
its followers of 0.4.0 built. Below level 5 the proposer strips `serialized_totals`, so every replica added nothing.

**Fix.** A commit step that starts below the latest level uses no follower. Setting the old field there would have kept the cutovers under the old rules.

**Cost.** Such a step has only the leader's workers, also after the rise.

**Tests.** `SkippedMailboxTest.commitBelowTheLatestLevelUsesNoFollower`, and `tests/bug-tests/history/pace_commit_during_upgrade_loses_totals.py`.
