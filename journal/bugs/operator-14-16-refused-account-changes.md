# Refused account changes were partly applied or audited

**Found by** an independent tester (a model) in the area operator.

- **operator-14.** `mailbox create` refused a file with one alias, but created the addresses of the other shards, because each shard
  checked only its own. The API now looks up every address first, and the command line checks a file of several batches beforehand.
  An alias that is added between the check and the write still refuses only its shard's part. The cost is one read per address.
- **operator-16.** A second `mailbox delete` was refused by the shard, after the coordinator had audited it. The precondition now refuses
  a deleted mailbox, also for `alias add` and a purge. `alias remove` of an unknown alias is refused too, so a program that repeats a
  removal under a new idempotency key gets 404.

**Tests.** `AdminRetryIT` (`refusedBatchCreatesNoMailbox`, `deletedMailboxIsRefusedUnlessTheDeletionIsRetried`,
`removalOfAnUnknownAliasIsRefusedUnlessItIsARetry`) and `CommandLineTest.aliasInALaterBatchCreatesNoMailbox`.
`refused_create_is_partly_applied.py` and `refused_deletion_is_audited.py` now exit 0.
The Java tests failed without the fix.
