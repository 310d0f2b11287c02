# Where the undo rules needed a decision

`docs/design/undo-rules.md` states the outcome. These are the places where the initial design was silent, or where this
implementation departs from it.

| Question | Decision | Why |
| --- | --- | --- |
| Replay "reuses" the skips that a forwarded verb recorded. Does it still evaluate rule 6? | Both: recorded skips hold, and protected messages are skipped too. | With only the record, this loses mail: a wrong undo moves good mail from Junk to Trash, a stale client empties Junk (not skipped, as the message is in Trash), and a second undo sends it to INBOX. |
| What does "discarded on the timeline at hand" mean for a repeat, when the duplicate window is never rewound? | A per-email bit that belongs to the timeline and travels in the diff. Rule 2 clears it. | Otherwise a retry after the undo would deliver restored mail again, or recreate a message that the user has since deleted. |
| May unchanged mailboxes share one `Cutover` per shard? | No, each gets its own. | The verb ends each repair's range, expires rule 6's marks, and shows whether the mailbox was in scope. |
| Reverting an undo that began before the new rewind point | The replay starts at that undo's rewind point, also through reverts of reverts. Reasons count from there. | A revert would otherwise be silently partial. |
| A replacing `FLAGS (\Deleted)` on a protected message | `\Deleted` stays as it was. | The rule skips adding it; nobody asked to remove it. |
| A command split into several verbs | They carry a mark, so the last page of one message is not "named alone", and only the last page removes a folder. | Entries have a size limit. |
| `DeleteMailbox` | One flag; the contents stay hidden. A diff that restores the mailbox also removes the hidden rows that the new timeline lacks, without reporting them. | Constant time, and no record with a million images. |
| Can a filter set `$UndoNotice`? | The keyword is dropped at delivery. | Inbound mail must not pose as a notice. |

## What the property test found

`ReplayPropertyTest` checks the seven invariants, and compares streaming replay with a full replay from the empty mailbox:
contents, reasons and compensations. The two share the applier, so this checks rewinding, tracking and diffs; the rules
themselves rest on the invariants and the example tests. It fails with each of 12 mutations of rules 1 to 10. Rule 11
has no code to disable.

| First seen | Finding | Outcome |
| --- | --- | --- |
| seed 1,983 | A message that both timelines had lost, and that a repeat created again, was not seen although a client had once named its id. | Remembering it needs a row per removed message for ever. Defined instead as starting unseen. The oracle does not check that one flag for repeated emails. |
| seed 410,354 | A keyword's spelling (`$Junk` or `$junk`) depended on when the message had stopped being tracked. | Convergence now requires the same spelling, and a replayed cutover adopts the live one. |
| 9 of 2 million seeds | In the first case the flag still depended on whether the message was tracked for another reason, so an incremental diff differed from a single pass. | The flag is reset as soon as neither timeline has the message. |

The 20,000 histories that CI runs would have found only the first. After the fixes, 2 million seeds pass.
