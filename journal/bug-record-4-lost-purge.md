# record-4: a purge that the coordinator lost cannot be cancelled

Found by an independent tester (a model), area core.

- **Symptom:** `operation list` is empty, and `--cancel-operation` is refused.
- **Cause:** `GapService.readStatus` omits operations, and `RepairValidator` needs the record.
- **Fix:** Open; no attempt for lack of time. Shards store the id, start position and count, which could be adopted, but not the kind or folder.
- **Test:** `recovered_coordinator_cannot_cancel_purge.py`, an expected failure.
