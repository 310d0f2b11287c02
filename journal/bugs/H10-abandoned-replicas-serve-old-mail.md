# H10: two of its fixes let abandoned replicas serve old mail (undone)

**Found** by the model that wrote [the fix for two restarts](H10-two-restarts-and-long-stop.md), which recorded it as a cost. A new script showed it on real
processes, and showed the same for [the sole voter's fix](H10-demoted-replica-and-sole-voter.md).

**How it showed.** Two nodes were killed. The third was recovered by force, acknowledged an email and was killed. The front-end and the first two restarted.
After 5 s, INBOX was served without that email. Release 0.4.0 has neither rule.

**Cause.** A replica that has forgotten nothing equals one that was paused, but not for the operator, who saw its process end and recovered without it.

**Fix.** Both rules are removed. A restarted replica again needs every voter, an unfenced peer, or `cluster resume`. The rule for a long stop stays, because every voter answers in it.

**Why the replicas cannot decide.** A and B have the same files, memory and messages in both executions. For a sole voter, omit B.

| Execution | Required |
| --- | --- |
| C stops. A and B are killed and start again. The front-ends restart. | Serve |
| C is cut off, and A and B are killed. C is recovered by force, acknowledges an email and stops. A and B start again. The front-ends restart. | Wait |

Only a lease separates them: a forced recovery would have to wait until the continuity of the missing replicas has expired, which is 5 minutes. That was not built.

**Cost.** If one replica is down and both others restart within the 10 s before its demotion, or all three stop and one stays down, the shard waits for that replica or
`cluster resume`, which loses nothing. So does a survivor that restarts before it has a second voter (adopted-hang). `cluster status` names the command.
Both are open bugs, because a lease was not tried. `recovery/restarted_replicas_wait_for_missing_voter.py` shows them as expected failures.

**Tests.** `recovery/abandoned_replicas_serve_old_mail.py` exited with 1 in both scenarios, and exits with 0. `RestoredDiskTest.currentDisksThatRestartTogetherWaitForTheThirdVoterOrAResume` and
`DemotedReplicaTest.restartedSoleVoterWaitsForItsHostsOrAResume` replace the two tests that asserted the removed rules.

`fault-tests/run campaign --seed 1801`, with nine kinds of restart and recovery, ran three times on a machine with a load average of 100 to 380. The first found [another bug](discard-ends-at-a-pause.md).
A timeout ended the second before its final check. The third, with smaller mailboxes and 10 faults, violated only `AVAILABLE_DURING_UNDO`, 303 times, in an undo without a fault. The five that it printed are deliveries of 2.3 s. Their cause was not examined.

`recovery/leader_change_resumes_adopted_commit.py`, which first showed adopted-hang, passed in one run after the removal. By reading, it can still time out if its restart precedes the second voter.
