# An export damaged or littered its directory (operator-12, B10)

**Found by** an independent tester (a model), in the area operator; B10 by an earlier review (journal/design/review.md).

**How it showed.** Exporting a deleted mailbox or an alias exited with 0 and emptied the backup's subscriptions. An import
dropped subscriptions without a folder. An interrupted export's files stayed in `tmp` if their flags changed.

**Cause.** The export took a description without folders for an empty mailbox. The import subscribed only while it created
a folder. A temporary file was only ever replaced under the same name.

**Fix.** Both commands refuse such an address before they write. `POST /mailboxes/{address}/subscriptions` imports the other
subscriptions. A finished export empties `tmp` of exported files, and downloads a file again whose size is wrong. No cost
but one `stat` per existing file.

**Tests.** `BackupIT`: `exportRefusesADeletedMailboxAndAnAliasAndKeepsTheSubscriptions`,
`exportRemovesTemporaryFilesAndRepairsTruncatedOnes`.
They failed without the fix, and the testers' scripts now exit with 0.
