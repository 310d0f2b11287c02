# record-1: an adopted commit omitted a recovered shard

Found by an independent tester (a model), area core.

- **Symptom:** The shard stayed on the old timeline, or a revert stayed `committing`.
- **Cause:** A commit that another step had followed was adopted as finished everywhere.
- **Fix:** Adopted commits are repeated on every shard, oldest first. A shard that has finished one answers from its record.
- **Test:** `adopted_commit_omits_recovered_shard.py` (both scenarios failed before). `CommandsTest.adoptedCommitsAreRepeatedInOrder` was not run without the fix.
