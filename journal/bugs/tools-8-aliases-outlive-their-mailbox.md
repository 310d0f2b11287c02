# A deleted mailbox's aliases delivered to the next owner of its address (tools-8)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** A mailbox with an alias was deleted, and its address was created again after the retention window. The new owner got the alias's mail.

**Cause.** An alias holds only the target's address, and nothing removes it.

**Fix.** A shard keeps the head row of a reclaimed mailbox, so it knows that an address is reused. Only then does `mailbox create` read the aliases, and it refuses while one names the address.
That read, `GET /aliases`, asks all shards in parallel and skips the mailboxes' own rows, so `alias list` uses it too (part of full-3).

**Rejected.** Storing the target's incarnation in the alias protects no existing alias, and would bounce mail silently after an address was created again for the same person.

**Cost.** Reusing an address needs every shard. A leader of 0.4.0 does not report the reuse.

**Tests.** `UndoRetentionIT.restoreReachesNeitherExpiredMailNorAPreviousOwners`; `history/tools_new_mailbox_inherits_aliases.py`.
