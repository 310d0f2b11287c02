# A notice had a malformed date for a message from before 1970

**Found by** an independent tester (a model) in the area limits: `changes.json` had `1969-12-31T23:59:0/Z`.

**Cause.** `NoticeDates` wrote the negative remainder `seconds % 60`.

**Fix.** It uses `Math.floorMod`. Clamping the stored date was rejected: a follow-up notice stores it while a log entry applies, so
replicas of two releases would differ. The corrected digits also appear in notices that 0.2.0 sent with such a date. Their size and all
other notices' bytes stay the same.

**Test.** `NoticeRendererTest.dateBefore1970IsValid`. `notice_date_before_1970.py` now exits 0.
The Java tests failed without the fix.
