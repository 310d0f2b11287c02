# An expunged stale copy returns beside a copy that the undo kept (cycle-3)

- Found by: an independent tester (a model), area undo rules.
- Class: wrong answer (duplicate; one undo). Related to pending-3, but the source is never undeleted.
- Promise: P2; docs/design/undo-rules.md: "The group outlasts the cutover, and later copies join it."
- Case: COPY Junk to Archive, \Deleted in Junk, empty Archive, repair (the copy returns to INBOX). COPY the old UID to Work, empty Work, expunge INBOX: INBOX has the email twice.
- Cause (from the code): the kept copy has no return folder at the cutover, so `ReplayMarks.computePendingReturns` (model/.../ReplayMarks.java:125) stores no group for it. The forwarded COPY starts a group without it.
- Script: bug-tests/undo/stale_copy_returns_beside_kept_copy.py (2 of 2). Control: no stale COPY.
- State in 0.3.0: no fix was attempted. Of 6,000 random histories, none lost mail and 29 ended with duplicates. Only those behind cycle-2 and cycle-3 were reduced.
- Later: the script passes under the undo rules of release 0.5.0.
