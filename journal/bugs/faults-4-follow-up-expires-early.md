# faults-4: a second follow-up notice did not replace the first

- **Found by:** an independent tester (a model), with the history checker and 90 s of retention. Release 0.2.0 does not have it.
- **Symptom:** while an open undo held the horizon, two skipped deletions that were more than a window apart gave two follow-up notices of one undo.
- **Cause:** the fix of history-2 keeps redirects until the horizon passes them, but the follow-up rows still expired by age, each by its own.
- **Fix:** from feature level 3, all of an undo's follow-up rows in a mailbox expire together, when the window and the horizon have passed the latest. That is after its redirects.
- **By design:** mail that returns from an emptied folder after those rows have expired starts a new follow-up notice, and the old one stays.
- **Test:** `RetentionTest.followUpIsReplacedForAsLongAsItsUndoForwardsUids`, which failed without the fix. `expired_follow_up_is_not_replaced.py` exits with 0.
