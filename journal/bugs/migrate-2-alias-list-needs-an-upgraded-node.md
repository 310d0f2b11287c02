# migrate-2: `alias list` fails while every storage node runs 0.4.0

- **Found by:** an independent tester (a model).
- **Symptom:** this release's `alias list` retries until its timeout, and exits with 1. The upgrade guide says that only of the
  commands and options that 0.5.0 adds.
- **Cause:** `AliasCommands` now calls `GET /aliases`, which 0.4.0 lacks, and does not fall back to `GET /mailboxes`.
- **Test:** `history/migrate_alias_list_fails_before_upgrade.py`.

**Fix.** If the first node to answer a health check is an old one, the command lists the accounts, as 0.4.0 did. That costs one more health check.
`CommandLineTest.aliasesOfAnOldNodeAreListedFromItsAccounts` shows it.
