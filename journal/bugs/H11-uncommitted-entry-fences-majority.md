# H11: the uncommitted entries of a damaged log fence an intact majority

**Found by** `fault-tests/run campaign --seed 11 --minutes 12`, as a violation of `SERVICE_RESUMES` after `DAMAGED_LOG_TAIL_WITH_RESUME`.

**How it showed.** A shard had no leader with all nodes up. It depends on timing: a second run of the unchanged system passed. With
`--faults DAMAGED_LOG_TAIL_WITH_RESUME`, the fourth fault repeated it:

| Node | Last applied (term, index) | `rolled-back` |
| --- | --- | --- |
| storage1, killed first | 4, 3714 | |
| storage2, the damaged leader | 5, 3763 | 5, 3768 |
| storage3 | 5, 3756 | |

The end of storage3's log was not read. That it was below 3768 is inferred from the fence's rule.

**Cause.** The fault zeroes the last synced bytes. The leader had written further records, which no follower had stored. The start found
them behind the damage and reported the last one as lost. Every fence took that entry as its floor, and no log could reach it.

**Fix.** The floor stands in for entries that the fenced replica itself may have forgotten. A replica that restarted on the same boot and disk has forgotten
none, so once all voters have answered, it takes its floor from intact logs and applied commands only. It already did that beside an unfenced
majority. Two such replicas elect a leader by Raft's own rules, whose first entry lifts the damaged replica's fence. No message or file changes.

**Still open.** The group waits for an operator if an intact voter has rebooted, for which [no general fix exists](H11-failed-log-sync.md), or was down
for over 5 minutes. The cases with [a demotion or a damaged checkpoint](H11-demotion-or-damaged-checkpoint.md) are fixed.

**Tests.** `RecoveryFenceTest.uncommittedEntriesOfADamagedLogDoNotFenceAContinuousReplica` failed without the fix.
`onlyContinuousReplicasMayIgnoreTheEntriesThatAPeerLost` checks the rule in the model. `damaged_log_with_uncommitted_entry_stops_shard.py --scenario same-boot`
exited with 1, and exits with 0.

With the fix, 12 minutes of this fault alone (33 faults, seed 11) had no violation. The original command had none of `SERVICE_RESUMES` in 33 faults, but
failed with 15 of `AVAILABLE_DURING_UNDO`. The five that it printed are acknowledged deliveries that took 2.4 to 3.3 s during the commit of one undo without a
fault. Other builds and clusters shared the machine. The cause was not established, and the run was not repeated.
