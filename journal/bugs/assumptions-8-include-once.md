# assumptions-8: `include :once` ran the active script again

- **Found by:** an independent tester (a model).
- **Symptom:** the active script ran twice, and its second `vacation` was a runtime error.
- **Cause:** the run did not know the active script's name.
- **Fix:** from feature level 5 it counts as included and as running (RFC 6609 3.2). Earlier deliveries replay as before.
- **Cost:** a script that includes itself without `:once` now fails at once, even if a condition would have ended the recursion.
- **Tests:** `UserFilterLimitTest.includeOnceSkipsTheActiveScript`, and the script `include_once_repeats_active_script`.
