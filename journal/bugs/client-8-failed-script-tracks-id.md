# client-8: a failed script tracked its `duplicate` id

- **Found by:** an independent tester (a model).
- **Symptom:** after a runtime error, the next email with the same id was discarded, against RFC 7352 section 3.
- **Cause:** delivery and replay took the tracked ids whatever the run's result.
- **Fix:** from feature level 5, `FilterChain` drops them after an error, for both. A first attempt did so in `UserScript`, where the call
  reached only the chain's wrapper of the tracker. It has no cost.
- **Tests:** `UserFilterLimitTest.failedRunTracksNoId`, and the script `client_failed_script_tracks_duplicate_id`.
