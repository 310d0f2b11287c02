# H10: a demoted replica replaces a failed voter only on an operator's command (open)

The voters are A and B, and C is a learner. A fails, and C returns. `cluster resume` [continues without a loss](H10-demoted-replica-and-sole-voter.md).
A design review (a model) proposed to do that automatically: B first records the replacement in the coordinator, and a rebooted replica with one other voter
reads that record before it trusts its disk. The review asked for a check in `RaftModel` first.

**With three nodes no fix exists.** The coordinator has the same voters, and so no quorum, and [the choice between two outages](L3-L4-H10-H2-restored-or-current-disk.md) applies.

**With more nodes the attempt failed.** [automatic-voter-replacement.patch](../patches/automatic-voter-replacement.patch) has the record, the fence's rule and the model's scenario.

| Version | Result |
| --- | --- |
| No record | The model finds two leaders in one term (7,991 states). |
| The record has B's last term, and a later entry in any log ends the wait | The model finds a leader that lacks a committed entry (15,148 states). By reading, the rule is also wrong if A holds an uncommitted entry of a later term. |
| Only B's own log or a committed entry ends the wait | The same result (15,082 states). B sends the new configuration to A before C has any of the old entries, and is restored. Its fence then takes its floor from the new voters alone, and C elects it. The product's floor also has A's applied commands, which the scenario omits, so this needs a restore before A applies them. |
| The first of those rules, on the real library | No leader is elected. By reading, C has just started, sees two voters and the record, and waits for A. |

By reading, two more rules would be needed. If A has replaced B while B was cut off, and C is then restored, B must not replace A, so the record needs an owner. And C must tell B's
pending replacement from one that C has forgotten. The cause of all of them is that the step is no joint change: the new quorum need not hold the old entries. A sound design
would make the coordinator a voting witness of the configuration, so that the old quorum always takes part.

It would also cost an outage that does not exist today: a reboot beside a dead node would wait for the coordinator's quorum.

**The operator's step has the same weakness,** so the manual names an emptied disk beside a restored one.

**Test.** `recovery/demoted_replica_cannot_replace_failed_voter.py`, an expected failure with five nodes. Its scenario `three-nodes` checks the command.
