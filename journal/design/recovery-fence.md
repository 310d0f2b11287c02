# The recovery fence

**Problem.** A replica that returns with an old or empty disk has forgotten votes and acknowledged entries, and can then
elect a peer that lacks a committed entry.

**The initial design.** Fenced until it has applied an entry committed after its start, plus a special election for the
case that all replicas are fenced. It was reasoned, not checked.

**What was built instead.** The reports of all other voters give two floors, the highest term and the most up-to-date
log. The replica votes only above both and campaigns only once its own log reaches the log floor. This needs no special
election, since the replica with the best log is unfenced by the reports alone, and no extra entry in an idle group.

Two details came from counterexamples on paper:

- The log floor must be allowed to fall. A leader reports entries that it has not synced; if it then crashes, nobody can
  reach the floor. A replica without a leader therefore keeps asking, and uses the latest answers.
- Only voters count for the log floor. A learner can hold the best log, and it never campaigns.

**Model check** (`RecoveryFenceTest`: three replicas, three terms, one restart, breadth first):

| Rule | States visited | Result |
| --- | --- | --- |
| Complete | 675,632 | safe |
| No fence | 4,235 | two leaders in one term |
| One peer's report suffices | 14,030 | two leaders in one term |
| No term floor | 27,822 | two leaders in one term |
| No log floor | 96,590 | a leader lacks a committed entry |

With two terms and three restarts (`-Dmodel.terms=2 -Dmodel.restarts=3`), all 7,000,444 states are safe as well.

The model has a fixed configuration, syncs instantly and checks safety only. Membership changes and progress are covered
by tests of the real adapter, not by the model.

**Forced recovery forks history.** The initial design did not say what becomes of a replica that returns with committed
entries which the survivor lacks. SOFAJRaft acknowledges entries at or below its applied index without comparing them, so
the replica would diverge silently. A forced recovery now starts a new epoch in the upper half of the term, and the one
place that stores terms discards the data of an older epoch.

**Damage is treated as an old disk.** Skipping a damaged log record could splice entries of different terms. Cutting the
shared log there yields a state that the disk once had, which the fence already handles. The cost is that one damaged
record makes every group on the node catch up.

**A test failure that was a real defect.** After a promotion the test stopped a voter and the group stalled. The leader's
status had listed the third voter as soon as the joint configuration was appended, when the group still needed both old
voters. This explanation comes from reading the code; the run left no log. Status now shows the committed configuration.
