# H10 and H11 in part: two restarts beside a dead node, a long stop, and two learners

**Found** by independent testers (models). A design review (a model) proposed the first two fixes.

The first fix [was undone](H10-abandoned-replicas-serve-old-mail.md), because it gave a wrong answer.

| Case | How it showed | Fix |
| --- | --- | --- |
| One replica is down, and the other two processes restart | The shard waited for `cluster resume`, although both had forgotten nothing. | After 5 s, a continuous replica with the best log of an intact majority lifts its fence. |
| All processes stop for over 5 minutes, and a damaged log has an uncommitted entry | The same | The continuity returns once every voter has answered without contradicting the runtime record. |
| Two learners, and a cut link between the two voters (a lead) | By reading, `cluster resume` could give each voter another learner, and so start two histories. | Both choose by address, and skip only a learner that says that it is not intact. |

The review wanted a new field for the peer's continuity. None is needed: a continuous replica that lifts its fence equals one that never stopped, and each
peer obeys its own fence.

**Cost.** Two replicas that a forced recovery has abandoned can serve if they restart within 5 minutes of their stop. They do not if the survivor, or a front-end
that has seen it lead, reaches them in those 5 s. A resume with two learners waits if the first is down.

**Tests.** `RestoredDiskTest.currentDisksThatRestartTogetherNeedNoThirdVoter` and `disksThatRestartTogetherWaitForEveryVoterAfter` replace
`currentDisksThatRestartTogetherWaitForEveryVoter`, which asserted the bug. `MultipleFaultTest.uncommittedEntryOfADamagedReplicaDoesNotStopARestartedGroup` has the long
stop, and `VoterReplacementTest` the learners. `RaftModel` takes the new step in every scenario with continuity. Two cases of `RecoveryIT` now simulate a reboot to reach their commands.

Eleven script files in `tests/bug-tests` also gained a simulated reboot, because they need a shard without a leader to reach `cluster resume` or a forced recovery,
and two continuous replicas now elect one. In `resume_with_incomplete_log_loses_mail.py`, `resume_with_restored_disk_serves_stale_mail.py` and
`lossy_resume_reuses_identifiers.py`, that reboot disables the new step beside a restored or incomplete disk. Their `continuous` scenarios omit it, and accept
either no service or all acknowledged mail under its identifiers.
