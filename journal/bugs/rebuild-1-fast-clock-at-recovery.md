# A fast clock at a recovery emptied later undos (rebuild-1)

**Found** by an independent tester (a model), area recovery.

**How it showed.** An undo was committed without effect.

**Cause.** The gap kept its future time after the shard's time was corrected, so later commits and filters counted as lost in it.

**Fix.** A time correction lowers the time of each gap. A gap also keeps its original time, because UIDVALIDITY values are derived from that when a folder is read.

**Tests.** `HistoryGapTest.timeCorrectionLowersTheTimeOfAGapButNoUidValidity` failed with the fix disabled. `fast_clock_at_recovery_empties_later_undo.py` passes.

**A review by a second model** found the same kind of mistake in `KeptData`. It chose a discarded replica's mail by the survivor's last time. If that time
was ahead and only the discarded history had the correction, no mail was kept. A gap now also reports its position, which bounds the shared history.
`KeptDataTest.mailAfterALostTimeCorrectionIsKept` failed with that disabled. The case was not run on real processes.
The choice [now uses no time at all](runbook-2-3-kept-mail-is-guessed.md).
