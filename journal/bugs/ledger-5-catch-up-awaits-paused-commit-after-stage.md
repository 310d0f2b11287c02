# ledger-5: a recovered shard repeated a staged commit before the paused commit that it waited for

- **Found by:** an independent tester (a model). It is a gap in the fix of [election-1](election-1-catch-up-awaits-paused-nested-commit.md).
- **Symptom:** one undo had committed a stage, and the commit of another was paused. Both ended later, and a forced recovery then restarted the shard from a replica that had only the pause.
  The shard never repeated either commit, so discarded mail stayed discarded, and it accepted no later undo.
- **Cause:** `LostDirectives.listSteps` takes a finished stage for a begun commit too, and orders those by id. The rest of the first undo waited for the second, whose resume came later in the list.
- **Fix:** whenever the shard names an awaited undo, `CatchUpTask` moves that undo's remaining steps to the front. That covers every order, which a further sort key would not.
- **Cost:** none.
- **Tests:** `CatchUpTaskTest.stepsOfTheAwaitedUndoGoFirst` failed without the fix, as did `history/ledger_catch_up_awaits_paused_commit_after_stage.py`.
