# A new coordinator leader did not widen points in time

**Found by** the developers' review. It was not shown on the real system.

**Cause.** `NodeMonitor.getClockSkewMs` returns zero until heartbeats arrive. An undo that opened in a leader's first second could
miss verbs at its rewind point, and an operation could record too late a rewind point.

**Fix.** The leader delays those commands until every storage node that is not dead has reported, or 3 s have passed. Assuming the
largest skew instead would make an undo include up to a second of unrelated verbs.

**Cost.** Up to 3 s for such a command just after a failover.

**Test.** `CoordinatorTest.rewindPointIsWidenedByTheLargestReportedClockOffset` with the undo before the heartbeats. It failed without the fix.
