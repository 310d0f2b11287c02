# record-5: an adopted commit cancelled later writes

Found by an independent tester (a model), area core.

- **Symptom:** Mail appended after the recovery left its folder.
- **Cause:** The repeated `--cancel-client` range had no end.
- **Fix:** That of gaps-3 (86473242): the shard ends the range at its gap.
- **Test:** `adopted_commit_cancels_later_writes.py`, which failed at 70d3f0fd.
