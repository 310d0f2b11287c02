# stress-8: replaced scripts escaped the retention budget

- **Found by:** an independent tester (a model).
- **Symptom:** 1,000 uploads of one script retained 181 MiB under a budget of 16 MiB, without a warning.
- **Cause:** script rows, outbox entries and tracked ids never changed the shard's retained bytes.
- **Fix:** `FilterUsage` counts them for the shard, and in one row per mailbox. A row counts only if its position follows the rise to feature
  level 5, so its deletion subtracts exactly what was added. Replaced scripts, tracked ids and queued texts each have 64 MiB per mailbox.
- **Choices at a limit:** a script of up to 8 KiB is still stored, so that a hijacker cannot keep the owner from replacing a harmful one.
  Deliveries are never refused: a rejection becomes a keep, and an untracked id at worst lets a duplicate in. Forwards have no limit, because
  their entries are small and dropping one loses mail.
- **Cost:** one more row read and written for a delivery that tracks ids, and for each change of an outbox entry.
- **Tests:** `ScriptCommandsTest`, `UserFilterLimitTest.fullOutboxKeepsTheEmailInsteadOfRejectingIt`, and the script `replaced_scripts_escape_retention_budget`.
