# A discarded replica omits purged mail that is older than the retention window (proof-3)

- **Found by:** an independent tester (a model), area recovery.
- **Symptom:** an email arrives, the horizon passes it, and a mistaken purge removes it shortly before a forced recovery loses both. `ADDRESS.removed` lacks it.
- **Cause:** `MaildirDump` found removed emails through their retained `Deliver` and `Append` verbs.
- **Fix:** it scans the email rows that were created after the shared position.
- **Test:** `KeptDataTest.removedEmailIsKeptAfterItsDeliveryWasReclaimed` failed without the fix. `recovery/kept_mail_omits_old_purged_email` passes.
