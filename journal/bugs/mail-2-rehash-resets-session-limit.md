# mail-2: sessions from before a rehash did not count towards the session limit

- **Found by:** an independent tester (a model), area clients.
- **Symptom:** a mailbox with a weak hash had 3 sessions with a limit of 2.
- **Cause:** `MailboxShares` counted by the stored hash, which a rehash changes.
- **Fix:** it counts by the login epoch. Sessions from feature level 1 have none, so they still count only until a rehash.
- **Tests:** `LoginTest.sessionsShareALimitUntilThePasswordChanges`, which failed without the fix. `rehash_exceeds_session_limit.py` exits with 0.
