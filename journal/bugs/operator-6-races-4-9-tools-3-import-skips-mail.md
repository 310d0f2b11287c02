# An import skipped mail with status 0 (operator-6, races-4, races-9, tools-3)

**Found by** three independent testers (models), in the areas operator, races and tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A file was skipped if one of its name had been imported with other bytes | The source id was the name alone | It includes the SHA-256 |
| Two mbox emails that differed in a body line `Status:` counted as one | State fields were removed from the whole email | Only from the header, and `Status` and `X-Status` only with a client's values |
| A rerun duplicated mail whose folded `X-Keywords` or `X-Gmail-Labels` had changed | Only first lines were removed, and not the labels | Whole fields are removed |
| Every leading email with an `X-IMAP` field was skipped | Each passed for the folder's pseudo-message | Only the first entry, with two numbers and no `Received` field, and with a warning |
| Files and folders behind broken symbolic links were skipped | `isRegularFile` and `isDirectory` hide errors | They are listed as failures |

**Cost.** The source ids of Maildir and Takeout messages have changed. At first that duplicated mail after an upgrade;
see [backup-3](backup-3-import-rerun-after-upgrade.md).

**Tests.** `BackupIT.importStoresOtherBytesUnderAKnownFileName`. `SourceReadersTest`:
`anMboxSourceIdIgnoresExactlyTheStateFields`, `onlyAFirstEntryWithCountersIsAPseudoMessage`,
`brokenLinksAreReportedInsteadOfSkipped`.
They failed without the fix, and the testers' scripts now exit with 0.
