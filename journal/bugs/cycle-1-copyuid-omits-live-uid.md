# COPYUID omits a live UID that was copied (cycle-1)

- Found by: an independent tester (a model), area undo rules.
- Class: wrong answer (no mail lost; needs a cutover between two pages).
- Promise: IMP-1, RFC 4315 3.
- Case: INBOX has two messages of one email. Between the pages of `UID COPY 1:131074`, a cutover removes UID 131073. COPYUID lists 1:131073: the copy of live UID 131074 is attributed to the removed UID.
- Cause (from the code): shard/.../machine/Selector.java:197 exempts replacements from `isSupersededByLiveUid`, so `createPage` keeps the lower, removed UID and drops the live one as a duplicate.
- Script: bug-tests/undo/paged_copy_omits_live_uid_from_copyuid.py (2 of 2). Control: the cutover follows the COPY.
- State in 0.3.0: no fix was attempted. The fix of group-4 caused it. That fix stays, because without it the `COPY` ends partial, with `BYE`.
- Fix: a `COPY` is [now atomic](../design/atomic-copy.md), and has no replacements. The script passes; it accepts the documented `NO [INUSE]` if nothing was copied, and then checks the retry.
