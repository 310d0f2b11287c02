# A confirmation at the terminal committed after a filter change

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** It was a lead from the code. The test below reproduced it: `filter set` ran while `undo run` asked, and the answer committed
although the report named another resulting filter.

**Cause.** Only the console sent `active_filter_version`.

**Fix.** The prompts of `undo run` and `undo commit` send it too. The undo stays open after the refusal.

**Test.** `UndoCommandsIT.confirmationCommitsNothingAfterAFilterChange` failed without the fix.
