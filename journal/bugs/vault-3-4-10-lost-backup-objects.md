# vault-3, vault-4, vault-10, reports-5: one bad object cost more than its own instants

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A manifest that was away for 20 s lost its instants for good, and `backup verify` passed. | The leader dropped it from the run, and then pruned its objects. | It stays in the run, marked. A missing manifest or run keeps every block that it could name. |
| After a move to a copy, `backup create` succeeded and no restore did. | Only the last log batch was checked, and a restore tried one checkpoint. | A leader audits the latest checkpoint and its log before it confirms anything, and periodically. A restore falls back to earlier checkpoints. |
| One damaged run, or a `.DS_Store`, failed every command. | Every listed name was decrypted, and any failure was thrown. | Names are filtered. An earlier version stands in for a damaged one, and a lost run blocks only the instants that may lie in it. |
| A damaged marker or `cluster` object stopped uploads or restores (read). | Each had one copy. | The coordinator's runs have a copy of `cluster`, which also shows that the key is right. |
| A missing batch after the instant failed a restore (read). | It was prefetched. | Its error counts only if the instant may need it. |

Listing the log at each change of leader had been rejected for its size. From the latest checkpoint on it is at most 29 pages, and without it
a hole in the middle goes unnoticed.

The first node chooses the fallback for all replicas of a group. If each chose alone, they could be seeded at different indexes.

**Cost.** A new leader's first upload waits for three listings. The audit sees missing objects, and only `backup verify` sees damaged ones.

**Tests.** `LostObjectTest`, `GroupUploaderTest.foreignFilesAreIgnored`, and the scripts of the four ids.
