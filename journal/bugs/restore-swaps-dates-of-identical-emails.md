# A restore gave identical emails the wrong dates

**Found by** an independent tester (a model), area manual.

**How it showed.** Once, in a random test: a backup had the same bytes with two dates, and the restored mailbox had only one of the dates.

**Cause.** `MessageMatcher` paired a stored message with any file of its folder with those bytes, before it compared dates or email ids.

**Fix.** The folder alone is the last criterion.

**Test.** `BackupIT.identicalEmailsKeepTheirDatesInARestore` reproduces it, and failed without the fix.
