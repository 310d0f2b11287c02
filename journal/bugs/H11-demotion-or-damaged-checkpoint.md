# H11: an uncommitted entry stops a restart after a demotion, or with a damaged checkpoint

**Found by** the model that fixed [the simpler case](H11-uncommitted-entry-fences-majority.md).

**How it showed.** All processes restarted without a reboot, and only the damaged replica had the last, uncommitted entry. The shard waited for an operator.

| Case | Cause | Fix |
| --- | --- | --- |
| A demotion and a damaged log | The damaged replica's vote is needed, and its floor was the entry that it had lost. | If all other voters are unfenced and intact, the floor comes from their logs and from applied commands. |
| A damaged checkpoint | The replica was out of service and answered no probe, so no peer's fence lifted. | It answers as if it had discarded its data (`awaits_proof`), and keeps the data. |
| Both | It needed a proof up to its last entry, and the peer needed its vote to get a later one. | The verified copy of an unfenced, intact peer is a proof if the group has two voters. |

**Why it is safe.** An unfenced, intact replica holds every committed entry that it has acknowledged. A restored disk does not become unfenced without the
damaged replica's entries, because those are in its floor. Every committed entry has a second holder, which among two voters is the other one. The library makes
every change of voters joint, so no later configuration commits without that voter either. Only a sole voter commits alone, so a replica does not report
`unfenced` during a joint change from or to one. No test covers that last rule.

**Cost.** Two new fields in the probe. Earlier releases ignore them, and wait as before.

**Tests.** `MultipleFaultTest.uncommittedEntryOfADamagedReplicaDoesNotStopARestartedGroup` failed in all three cases with the fixes disabled, and so did
`RecoveryFenceTest.damagedReplicaVotesBelowItsDiscardedEntryOnlyIfAllOtherVotersAreUnfenced`. `restoredSecondVoterProvesNothingToADamagedReplica` checks the opposite case.
`damaged_voter_with_uncommitted_entry_stops_restart.py` exited with 1 in its three scenarios, and exits with 0.

The model's new scenario is safe in 3,603,169 states, and finds a violation for both weakened rules. That needs `-Dmodel.terms=2`. CI runs one term, which finds one of the two.
With `-Dmodel.restarts=2`, the two scenarios with continuous replicas are safe in 1,039,185 and 1,321,534 states.
