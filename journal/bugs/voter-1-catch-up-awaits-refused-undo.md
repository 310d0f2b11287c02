# voter-1: a resumed shard waits without end for an undo that it has refused

**Found** by an independent tester (a model).

**How it shows.** A shard is stopped. With `--allow-unavailable`, the operator commits a repair from a point that the shard has reclaimed, and then
another from a valid point. After `cluster resume`, both undos stay `committing`, and cannot be aborted. Every later undo waits for that shard, and
`cluster status` reports no problem. If the shard returns without a resume, the first undo leaves it out and the second repairs it.

**Cause.** `CatchUpTask.onRefusal` drops the first undo's steps. The second undo's directive names the first in `preceding_undos`, so `onProgress`
repeats it until the first is committed on the shard or has ended. Only the first undo's own task can end it, and `GapService.checkUndosCurrent`
refuses that task's directives until the catch-up is complete.

**Test.** `history/voter_catch_up_awaits_refused_undo.py`.

Open.
