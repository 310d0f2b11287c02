# An import omitted filter scripts and ACLs silently (host-5)

**Found by** an independent tester (a model). Forwards would have stopped unnoticed.

**Cause.** The reader looked only for mail.

**Fix.** `SettingFiles` lists Sieve, maildrop and procmail scripts, `.forward`, and Dovecot's and Courier's ACLs under "Not imported", with exit status 1.
It also looks beside a `Maildir` directory, because most operators name that and not the home directory. Empty files and Courier's default ACL do not count.
`--mail-only` turns the list off. Without it, a migration script could reach status 0 only by deleting files on the old server.

A warning with status 0 was rejected: a loop over thousands of users reads only the status.

**Test.** `MaildirImportIT.importNamesTheScriptsAndAclsThatItOmits` fails with 0.3.0.

**Missed at first.** With a Maildir that Dovecot itself had written, `--maildir HOME/Maildir` listed no script and exited with 0. Dovecot writes `maildirfolder`
into the root too, which the fixture lacked, and that file disabled the search of the home directory. It now decides only for the ambiguous name `.mail`.
