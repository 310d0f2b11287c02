# election-1: a recovered shard waits without end for a paused nested commit

**Found** by an independent tester (a model).

**How it shows.** The commit of one mailbox overtakes a cluster-wide one, and is paused and resumed. Both undos end. A forced recovery then
restarts the shard from a replica that has only the pause. The shard never repeats the cluster-wide commit for that mailbox, so its discarded mail
stays discarded, and it accepts no later undo.

**Cause.** `LostDirectives.listSteps` orders the begun commits by id, and `CatchUpTask` awaits each one. The wider commit defers the mailbox
that `NestedCommits` has reserved, and the directive that ends the nested commit's pause comes later in the list.

**Test.** `history/election_catch_up_awaits_paused_nested_commit.py`.

**Fix.** The catch-up repeats begun commits of listed mailboxes first. `ConcurrentUndoCommandsTest.catchUpFinishesANestedCommitBeforeTheWiderOne` shows it, and the script now passes.
