# H4: one large mailbox aborted `undo run` for all

**Found by** a model that read the project's records.

**Symptom.** On a heap of 256 MiB, a mailbox with 262,144 changes failed its replay, and `undo run` aborted. No mailbox was repaired.

**Cause.** A mailbox's replay is held in memory, and may take a tenth of the heap. The coordinator aborted `undo run` for any failed mailbox.

**Fix.** A shard marks the failures that come from a limit of size or memory. From feature level 3, `undo run` skips those mailboxes
and replays again. Its status and report list them as `oversized_mailboxes`, and the command exits with 1 and says how to repair them. A
revised repair includes them again. Any other failure still aborts, since it may mean that the repair is wrong.

**What remains.** The limit itself: such a mailbox needs a larger heap or a later rewind point. A mailbox that more than triples between
the replay and the commit still makes the undo wait for `undo commit`, after all others have been cut over.
`limits/grown_mailbox_blocks_commit.py` shows it, and is expected to fail.

**A failed attempt.** `UndoCommands.canSkipFailedMailboxes` was extended to the commit. Both builds then ran that script's case with 20 s of
retention and a second email, which the filter discarded. 30 s after `undo commit`, the nodes were restarted with 3 GiB of heap.

| Build | `undo commit` | With the larger heap |
| --- | --- | --- |
| With the skip | Committed | A new undo was refused as reclaimed. The discarded email was lost. |
| Without it | Waited, and named the mailbox | `undo commit` restored the email. |

The end of a commit releases the history, so the skip turns a wait into a loss after the operator has approved the repair. It was not kept.
A higher limit only moves the case, since the commit already gets three quarters of the memory budget. A replay that spills to disk would
fix it, and was not tried.

**Cost.** The replay runs twice.

**Tests.** `CommandsTest.runCommitsWithoutAnOversizedMailbox` and `revisedRepairIncludesAnOversizedMailboxAgain` failed with the skip
disabled. `CappedHeapTest` checks the mark. `LargeUndoIT` expected the abort, and now expects the commit. `limits/large_mailbox_aborts_undo.py`
now also demands that a second mailbox is repaired and that the large one is reported; it exits with 0.

## In 0.5.0

A skipped mailbox's history is now [held](../design/mailbox-horizons.md), which removes the loss of the failed attempt. So from feature level 5 the commit skips an oversized mailbox too, lists it,
and exits with 1. That includes a notice above 1.5 GB, which counted as an ordinary failure. The cost: after a restart with a larger heap, the mailbox needs a new undo instead of another `undo commit`.
`ConcurrentUndoCommandsTest.commitSkipsAMailboxThatHasOutgrownItsLimit` and `limits/grown_mailbox_blocks_commit.py` show it. That script's setup now repeats a `COPY` that gets `NO [INUSE]`.
