# held-lease: a waiting commit kept the memory that another undo needed

- **Found by:** an independent tester (a model), as a lead about a paused stage. A model that read the code for it found the deadlock.
- **Symptom:** on 256 MiB of heap, with 65,536 changes per mailbox:
  - While one mailbox's commit was paused, the replay of another large mailbox on that node did not end.
  - A commit of one mailbox began just after the commit of all. Each then waited for the other, without any pause.
- **Cause:** one replay per node may exceed the shared memory limit, and a leader kept that replay between the parts of its cutover. It also did so while paused, and while a
  [nested commit](small-undo-waits-for-wide-commit.md) had reserved the mailbox.
- **Fix:** a paused step keeps only what fits the cache, as a follower does. A commit discards its replay of a reserved mailbox, which the nested cutover would outdate anyway.
- **Cost:** after `undo resume`, a mailbox that does not fit the cache is replayed and staged again.
- **Not changed:** a nested commit reserves all mailboxes of its scope, also those outside its stage, because a directive can widen a running step. The reservation ends with the step, and
  the wider commit's status names the undo that it waits for.
- **Tests:** `WorkDistributionTest.pauseFreesAStageThatExceedsTheCache`, `widerCommitFreesTheReplayOfAReservedMailbox` and both scenarios of `limits/waiting_commit_starves_other_undo.py`
  failed without the fix.
