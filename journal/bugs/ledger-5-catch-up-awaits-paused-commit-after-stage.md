# ledger-5: a recovered shard repeats a staged commit before the paused one that it waits for

**Found by** an independent tester (a model), before the release. The fix of [election-1](election-1-catch-up-awaits-paused-nested-commit.md) does not cover it.

**How it shows.** One undo is staged, and the commit of a later one is paused. Both then end. A forced recovery restarts the shard from a replica that has only the stage and the pause.
The shard repeats neither commit, so discarded mail stays discarded, and it accepts no later undo. `cluster status` is healthy and has no warning.

**Cause.** `LostDirectives.listSteps` counts a finished stage as a begun commit, and orders two begun commits of the same kind of scope by id. The rest of the staged commit waits in
`UndoRows.findAwaitedUndo` for the paused one, whose resume is later in the list. That undo is `committed`, so it has no task of its own.

**Test.** `history/ledger_catch_up_awaits_paused_commit_after_stage`. Open.
