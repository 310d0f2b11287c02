# undo-3: a second `undo replay` did nothing

- **Found by:** an independent tester (a model), area `undo`.
- **Symptom:** mail arrived after a preview. A second `undo replay --skip` reported 2 moves in 2 mailboxes; the commit moved 1 and
  removed 5.
- **Cause:** a shard began a step only if the step or the repair differed, and otherwise answered with its logged totals.
- **Fix:** from feature level 3 the coordinator records the sequence at which the operator's latest replay began, and sends it as
  `UndoDirective.replay_sequence`. A shard whose replay began earlier begins again. Its cached replays stay valid, so only the newer
  verbs are read.
- **Rejected:** restarting on every new directive. `undo resume` and `filter set` also renew the directive, and would restart a long replay.
- **Tests:** `SkippedMailboxTest.repeatedReplayCountsNewMailAndNewSkips` and `CommandsTest.onlyANewReplayRestartsTheShardsReplays`;
  both failed without the fix. `repeated_replay_keeps_stale_report.py` exits with 0.
