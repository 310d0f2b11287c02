# An adopted commit omitted a recovered shard (record-1)

**Found by** an independent tester (a model), area core.

**How it showed.** A shard that had lost a verified commit, like the coordinator, stayed on the old timeline. If that undo had been
reverted, the revert stayed `committing`.

**Cause.** A commit that another step had followed was adopted as finished everywhere.

**Fix.** Adopted commits are repeated on every shard, oldest first. A shard that has finished one answers from its record.

**Test.** `CommandsTest.adoptedCommitsAreRepeatedInOrder` fails without the fix. Both scenarios of `adopted_commit_omits_recovered_shard.py` pass.

## What a second reader (a model) found

Each test fails without its fix. None of these cases was run on real processes.

| Fault | Fix | Test |
| --- | --- | --- |
| After a failure or a pause of the first adopted commit, the second overtook it | Later undos wait, and then get new sequences. `undo status` shows the unfinished commit. | `CommandsTest.laterAdoptedCommitWaitsForTheRetryOfAFailedOne` |
| A catch-up sent later undos past an unfinished commit | It stops there | `catchUpEndsWithTheFirstUnfinishedCommit` |
| An interrupted verification left an earlier undo with the higher sequence, so a catch-up ignored the next commit | A catch-up uses ascending sequences | `catchUpKeepsItsOrderAfterAnInterruptedVerification` |
| The survivor's unfinished verification or abort, which shards with a later directive never answer, blocked the adopted commit permanently | The adoption ends that step | `adoptedCommitReplacesAnUnfinishedVerification` |
| An open undo that only the second shard reported was never aborted, and held its history | A later undo number counts as lost | `secondShardAddsItsSkipsAndItsOpenUndo` |
| The repeat could overtake the adopted snapshot or filter that it names, and fail | It waits for them | `UndoTaskTest.lostCommitWaitsForAnAdoptedSnapshot` |
| A shard without the history refused permanently, which blocked every later undo | The commit finishes without it, and its `error` names the shard | `lostCommitFinishesWithoutAShardWhoseHistoryHasExpired` |
