# An import gave folders wrong names (tools-4, tools-6)

**Found by** an independent tester (a model), in the area tools.

**How it showed.** If `LANG` named a locale that was not installed, non-ASCII folder names were corrupted and merged. A home
directory's only Maildir, `mail`, became a folder instead of INBOX. Both exited with 0.

**Cause.** The launcher replaced only the locales `C` and `POSIX`, although a missing one falls back to them.
`MaildirTree` took the home directory for the root if nothing marked another.

**Fix.** The launcher asks `locale charmap`, which costs one more process outside the POSIX locale. An argument or a
directory name that the JVM could not decode is refused. A mail directory that contains all others is the root.

**Tests.** `SourceReadersTest.theOnlyMailDirectoryOfAHomeDirectoryIsTheInbox`, `BackupIT.missingLocaleKeepsAFolderName`.
They failed without the fix, and the testers' scripts now exit with 0.
