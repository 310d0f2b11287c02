# witness-6: A Maildir import failed if the home directory could not be listed

Found by an independent tester (a model). With a home of mode 0711, the import ended with "permission denied" and stored nothing.

- **Cause:** since c95e74ca, `SettingFiles` lists the Maildir's parent to find `*.sieve`.
- **Fix:** if the listing is denied, it checks `sieve`, `.dovecot.sieve` and `.sieve` by name.
- **Cost:** in such a home, a script or link with another name is not found.
- **Test:** `SettingFilesTest`, which injects the denial because permissions do not restrict root.
