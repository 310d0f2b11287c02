# Restoring one folder brought back mail that had moved (import-4)

**Found by** an independent tester (a model): export, move an email from Invoices to Taxes, export again, and import `backup/.Invoices` into a new mailbox.
The email returned to Invoices from its old file. A later import of the whole backup left it there.

**Cause.** A repeated export keeps a moved message's old file. `MessageMatcher` omits it if another file has the same email, but saw only the one folder.

**Fix.** If the folder has such files, `MovedMessages` asks the matcher about the whole backup, and warns of those that it omits. Omitting every file that
the UID list lacks would be cheaper, but loses the mail of an interrupted export, and deleted mail in a backup of 0.2.0.

**Test.** `MaildirImportIT.oneFolderOfARepeatedExportOmitsTheMailThatMovedToAnother` failed without the fix.
