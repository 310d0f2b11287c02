# final-2: a paused survivor displaces a later forced recovery

- **Found by:** an independent tester (a model).
- **Symptom:** the survivor of a forced recovery pauses before it has been copied. A second recovery continues from the conflicting replicas, which acknowledge mail.
  When the survivor continues, they leave service as conflicting in half of the runs. The survivor serves mailboxes without that mail, and defers deliveries.
- **Cause:** `Incarnation.forceElection` counts recoveries from the replica's own terms, not from that of the leader with which it conflicts. Both epochs have the count 1,
  so their random bits decide. A restart of the survivor would make it yield, but a pause does not.
- **Test:** `history/final_paused_survivor_displaces_later_recovery.py`. `ConflictingHistoryTest.recoveryExceedsTheEpochOfTheConflictingLeader` failed
  without the fix, with and without a restart. `EpochsTest` covers the bounds.
- **Fix:** a replica stores the highest term with which it has conflicted in `conflicting-term`, and a forced recovery draws its random bits above that epoch.
  The count of recoveries rises further only if no higher bits exist, because `GapService.describeGaps` reports a skipped count as a recovery without a gap.
- **Cost:** two independent recoveries that exceed the same epoch draw from a smaller range. They collide in about one of 5,600 pairs, not one of 65,536 (computed).

**Still open** (`history/final_unknown_survivor_displaces_later_recovery.py` shows the first case; the others are by reading). The random bits still decide if the second survivor has no record of the first recovery: it was down or cut off
throughout, an earlier release marked its conflict, or it restarted after a full disk had refused the file. Its data then equals that of a replica whose group was never recovered,
so only a clock could order the two, which replication-11 rejected. The displaced replicas keep their mail. A first survivor that restarts yields.
