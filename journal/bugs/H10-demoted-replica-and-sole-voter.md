# H10 in part, and adopted-hang: two intact replicas, or one survivor, cannot continue

**Found** by independent testers (models). A design review (a model) proposed the steps.

The second fix [was undone](H10-abandoned-replicas-serve-old-mail.md), because it gave a wrong answer.

| Case | How it showed | Fix |
| --- | --- | --- |
| A replica is demoted, a second fails, and the first returns | Only a `lossy` forced recovery restarted the shard. | `cluster resume` lets the remaining voter make the learner a voter (`VoterReplacement`). |
| The survivor of a forced recovery restarts before it has a second voter (adopted-hang) | It waited for a dead host, although it had forgotten nothing. | A continuous sole voter waits for 5 s only. |

Of two voters, each takes part in every commit and election. The remaining one first enters the resume's skipped terms, so the missing one can neither
lead again nor change the configuration. The learner becomes a voter at once, so no write is acknowledged on one disk.

The sole voter's 5 s let a running host show that a later recovery has abandoned it.

**Not done.**

- *Two continuous replicas that restart together, without the third.* The rule is short, but it also lets two replicas that a forced recovery has abandoned
  serve again. About twenty of the recovery scripts rely on their waiting, and would need a simulated reboot. There was no time to rerun them.
- *The replacement without an operator.* It needs a record in the coordinator, and `RaftModel` must check that first. `RaftModel` does not have the manual step either.

**Cost.** A later undeclared restore of the remaining voter's disk can lose mail, as the manual now says.

**Tests.** `DemotedReplicaTest`.
