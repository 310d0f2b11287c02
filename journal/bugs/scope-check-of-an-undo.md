# The check of an undo's scope was slow, and needed every named shard

**Symptom 1.** In `campaign --seed 22 --storage-nodes 5`, a `POST /undo/rewind` that named 210 mailboxes got no answer within the client's 6 s
for 68 s. On another branch that had twice lasted beyond 2 minutes.

**Cause.** A thread dump showed the request in `checkScope`. It looked the mailboxes up one after another, each with a quorum read, and each retry began
again with the first. The seed matters only in that its round is long and five nodes overload the machine. A request may name 1,000 mailboxes.

**Symptom 2**, found by reading that code. `undo rewind --allow-unavailable` failed with `shard 3 is unavailable` if `--mailbox` named a mailbox on a stopped
shard, or `--domain` a domain with mailboxes only there.

**Fix.** The lookups of a scope, a stage and a skip list start together. With `--allow-unavailable`, a name passes if its shard does not answer within 2 s,
so a mistyped one can then select nothing. Domains are still searched one after another, because each search asks every shard.

**Tests.** `MailboxRoutesTest` tests a new method, so it could not run without the fix. `recovery/stopped_shard_blocks_undo.py` failed with symptom 2 before it.

**Symptom 3.** That fix left a stage's check strict. `undo commit --allow-unavailable --mailbox`, which both the refusal of the rest and the console's
**Continue without them** lead to, failed with `shard 3 is unavailable`. A stage now honours the option, whether this command or an earlier one of the undo
has it (`recovery/stopped_shard_blocks_stage.py`). `--skip` stays strict, because a mistyped address there lets the intended mailbox be cut over.
