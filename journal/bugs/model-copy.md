# A move by COPY ended differently from a MOVE (model-copy)

**Found** by long runs of `tests/undo-model/check_invariants.py`. At least ten of its first 60,000 seeds broke invariant 9, in two ways. No mail was lost.

| History | Result | Cause | Fix in rule 12 |
| --- | --- | --- | --- |
| `deliver Junk; copy-move Junk Work; X copy-move Work Archive; copy-move Archive Trash; repair INBOX; cancel` | Work and Trash | The saved image stayed with the removed source, so restoring it left the copy in Trash. | When a message is removed, its image passes to a later copy in a disposal folder. |
| `deliver INBOX; X copy-move INBOX Work; cancel; X delete INBOX; revert` | The deleted email returned. | The cutover exchanged one id for another, which counted as removing one of two messages. | That clause needs a message that the cutover left in place. |

With both, those 60,000 seeds pass, and so do 6,000 seeds of every other check. `check_clients.py` gives the same counts as before.

**Cost.** In replay, a removal of a message with an image reads its whole family if that has a message in a disposal folder.

**Tests.** Three examples in `past-wrong-results.txt`, which `UndoPropertyTest` runs on a shard.
