# serve-2: a rehash ended a session that had logged in during an upgrade

- **Found by:** the developers, as a lead.
- **Symptom:** an idle session from feature level 1 got `BYE`, "The password has changed", after another login had replaced the account's weak hash.
- **Cause:** such a session has no login epoch, so it compared hashes.
- **Fix:** it verifies its password against the new hash, if the mailbox is still in its first epoch.
- **Cost:** a session with a weak hash keeps its password in memory until it has an epoch.
- **Tests:** `LoginTest.onlyARehashKeepsTheSession` and `rehash_ends_session_from_upgrade.py` failed without the fix and pass with it. The script first passed
  without the fix, because it wrote nothing, so no rehash ran.
