# An import that continued past the quota lost UIDs (spool-2)

**Found by** an independent tester (a model), area clients. It is a regression from the fix of admin-3.

**How it showed.** Of the UIDs 1, 2 and 3, the second exceeded the quota. After the quota was raised, the next run stored it as 4.

**Cause.** UIDs only ascend, and the first run had gone on to 3.

**Fix.** A folder that keeps its UIDs stops at the refusal, and says so. Other folders continue.

**Test.** `BackupIT.importKeepsTheUidsOfMailAboveTheQuotaForItsNextRun` failed without the fix. `races/import_past_quota_loses_uids`
exits with 0.
