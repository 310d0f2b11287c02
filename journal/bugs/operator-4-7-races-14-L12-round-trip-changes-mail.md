# Export and import changed bytes, keywords and dates (operator-4, operator-7, races-14, L12)

**Found by** two independent testers (models), in the areas operator and races. L12 was a documented limit.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An exported email with LF line endings came back changed, and twice. One that began with `BZh` was refused. | Exported files were converted and sniffed like any other | A file with the size in its exported name is read exactly; another size is an error |
| `$Label1` and `$label1` got two letters, and unused letters were never freed | Case-sensitive, append-only letters | `MaildirKeywords` ignores case and reassigns letters |
| A 27th keyword was lost, with status 0 | Dovecot has 26 letters | It goes to `mailrewind-keywords`, which an import reads. The status is 1, because Dovecot omits it. |
| Dates of 1900 and 2300 changed | The range of file times | An import takes the date from the exported name. The export's status is 1, because Dovecot uses the file time. |
| `10:00:00 EST` in an mbox separator became UTC | Zone names were skipped | They are mapped; an unknown one gives status 1 |
| Dovecot's keyword `a,b` was split | Commas always separated | They do not in an email with `X-UID` |

A flag that an import omits now gives status 1 instead of a warning alone. `SourceReadersTest` expected `MET DST` to be read
as UTC; that expectation was the bug, and is corrected.

The rest of L12 has [its own file](L12-translated-gmail-labels.md).

**Tests.** `SourceReadersTest`: `anExportedFileIsReadExactlyAndRefusedIfTruncated`, `splitsAtEveryKindOfSeparator`.
`BackupIT`: `keywordsAndDatesThatDovecotCannotServeAreReportedAndRestored`, `importListsAMessageWhoseFlagItOmits`.
They failed without the fix, and the testers' scripts now exit with 0.
