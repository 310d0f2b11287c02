# final-2: a paused survivor displaces a later forced recovery

- **Found by:** an independent tester (a model).
- **Symptom:** the survivor of a forced recovery pauses before it has been copied. A second recovery continues from the conflicting replicas, which acknowledge mail.
  When the survivor continues, they leave service as conflicting in half of the runs. The survivor serves mailboxes without that mail, and defers deliveries.
- **Cause:** `Incarnation.forceElection` counts recoveries from the replica's own terms, not from that of the leader with which it conflicts. Both epochs have the count 1,
  so their random bits decide. A restart of the survivor would make it yield, but a pause does not.
- **Test:** `history/final_paused_survivor_displaces_later_recovery.py`.

Open.
