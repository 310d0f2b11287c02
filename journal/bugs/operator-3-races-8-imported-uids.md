# An import reused UIDs, or left none (operator-3, races-8)

**Found by** two independent testers (models), in the areas operator and races.

**How it showed.** A deleted folder was restored with its old UIDVALIDITY and the backup's lower UIDNEXT, so new mail got
UIDs that clients had cached. After an import with a UIDNEXT near 2^32, INBOX accepted no mail.

**Cause.** `MailboxWriter.importCounters` took any counters for a folder whose row was unused.

**Fix.** From feature level 3, a folder takes no UIDVALIDITY if an earlier folder may have had its name: the mailbox has a
predecessor or, for a folder that is not permanent, has lost any folder. The folder ids show both, also for deletions
under earlier releases, of which a new record per deleted folder would know nothing. A rename leaves no such trace, so the
command line requests no UIDVALIDITY that another folder of the destination has. The admin API refuses UIDs above
4,000,000,000, and the command line renumbers such a folder with a warning.

**Cost.** A migration into a mailbox that has deleted an unrelated folder gives new UIDs to the folders that are not
permanent. **Limits.** A program that calls the API itself must do the check for a rename. A folder that an earlier import
has already exhausted stays so.

**Tests.** `BackupIT`: `restoredFolderDoesNotReuseUids`, `uidsNearTheLimitAreRenumbered`.
They failed without the fix, and the testers' scripts now exit with 0.
