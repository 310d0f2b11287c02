# storage-1: the horizon passed an open undo's rewind time

- **Found by:** an independent tester (a model), area `storage`.
- **Symptom:** an undo stayed open for longer than the retention window. `undo repair --until TIME` was refused by a quiet shard, the
  undo aborted, and no new undo could reach the discarded mail. The command exited with 0.
- **Cause:** a pin held only positions above its start. On a shard without a later verb the horizon stayed at that position while
  its time kept advancing. The coordinator aborted on any refusal.
- **Fix:** from feature level 3 an open pin also holds its start position, so the horizon's time stays before the rewind time. A
  refusal of a revised repair leaves the undo open with the error, and `undo repair` exits with 1.
- **Cost:** while an undo is open, up to one more advance of history is retained.
- **Tests:** `RetentionTest.openPinKeepsItsTimeOnAShardWithoutLaterVerbs` and `CommandsTest.refusedRevisionLeavesTheUndoOpen`; both
  failed without the fix. The command's exit status has no test of its own. `horizon_passes_open_undo.py` exits with 0.
