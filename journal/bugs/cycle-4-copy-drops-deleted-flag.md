# A paged COPY drops `\Deleted` from a live message's copy (cycle-4)

- Found by: an independent tester (a model), area undo rules.
- Class: wrong answer (one flag; needs a cutover between two pages).
- Promise: IMP-1, RFC 9051 6.4.7 (flags SHOULD be preserved).
- Case: a COPY names a message with \Deleted and a copy of it, which the cutover removes. The live message's copy lacks \Deleted.
- Cause (from the code): shard/.../machine/MessageCommands.java:246 tests `replacementIds` by message id, which also matches the message when its own UID selects it (`source.redirect() == null`). Caution: that one copy also stands for the removed message, so keeping the flag could lose mail; two copies would be right.
- Script: bug-tests/undo/paged_copy_drops_deleted_flag.py (2 of 2). Control: the cutover follows the COPY.
- State in 0.3.0: no fix was attempted. The fix of group-4 caused it. That fix stays, because without it the `COPY` ends partial, with `BYE`.
- Fix: a `COPY` is [now atomic](../design/atomic-copy.md), and has no replacements. The script passes; it accepts the documented `NO [INUSE]` if nothing was copied, and then checks the retry.
