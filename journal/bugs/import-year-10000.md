# An exported email with a date in the year 10000 could not be imported

**Found** on a list of untested leads, whose author is not recorded.

**How it showed.** `APPEND` accepts `31-Dec-9999 23:59:59 -1800`. The import of that mailbox's backup listed the email as a failure.

**Cause.** The import sends the date in UTC, where it is in the year 10000, and the admin API limited the year as it was written.

**Fix.** The API limits the instant, to those that have a four-digit year in some zone.

**Test.** `BackupIT.earliestAndLatestImapDatesAreRestored` failed without the fix.
