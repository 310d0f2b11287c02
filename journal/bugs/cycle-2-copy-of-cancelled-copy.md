# A deleted copy of a cancelled copy returns beside the original (cycle-2)

- Found by: an independent tester (a model), area undo rules.
- Class: wrong answer (duplicate; no mail lost).
- Promise: P2; docs/design/undo-rules.md: the removal takes effect "while another message of the group remains".
- Case: X copies misfiled mail from Junk to Archive; the owner empties Junk; u1 repairs the filter; the owner copies Archive to Work; u2 cancels X (INBOX, Junk, Work). The owner empties Work: INBOX has the email twice.
- Cause (from the code): `ReplayMarks.addPendingReturnOfCancelledCopy` (model/.../ReplayMarks.java:113) gives the cancelled copy a pending return, but gives its source no entry in that group. The restored source therefore does not count as remaining.
- Script: bug-tests/undo/copy_of_cancelled_copy_returns_beside_source.py (2 of 2). Control: Junk is not emptied.
- State in 0.3.0: no fix was attempted. The second fix of model-2 caused it. That fix stays, because without it the email is lost. The reference model groups the copy in the same way, so it accepts this result.
- Later: the script passes under the undo rules of release 0.5.0.
