# Limits of read-only tokens and of the coordinator's records (S4, S5)

Both come from the developers' review.

**S4** is unchanged. A read-only token sees addresses, subjects and folder names, and can test header fields with `filter test`. That is its
purpose: it opens every view of the console. Monitoring uses a metrics-only token.

## S5: a repeated request applied again

**How it showed.** A `filter set` that was repeated with its key after 2,000 others activated the old filter again. The audit log dropped
entries beyond 10,000, and had none for refused commands.

**Cause.** Both lists were bounded by count, because each checkpoint holds the whole state.

**Fix.** From feature level 3 a key stays for 24 hours, as on the shards. Memory stays bounded, because the 100,001st command of one kind in that
time is refused as retryable. Only the keys of audit entries for shard requests keep the bound by count: the shard recognizes their repeats.
The leader writes every audited command and every refusal to the node's log, which the list's bound does not affect.

**Cost.** After a burst of 100,000 commands, the state has about 6 MB more for a day, and each command scans that list.

**Test.** `CommandsTest.idempotencyKeyOutlastsAnyNumberOfCommandsForADay`. It failed without the fix.
`old_idempotency_key_applies_again.py` exits with 0.

**A lead that is unfounded.** `checkUpgradeFinished` precedes the look-up of the key, so a purge that 0.2.0 accepted gets a 503 if it is repeated on an
upgraded node before the level rises. A 503 tells the caller to repeat with the same key, and says nothing about the outcome. After the rise the
repeat gets the stored result. That is by reading `OperationRoutes.purge` and `Commands.apply`; nothing applies twice.
