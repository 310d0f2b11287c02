# A restore duplicated mail that had moved (operator-2, tools-5)

**Found by** two independent testers (models), in the areas operator and tools.

**How it showed.** After a repeated export into one directory, an import into the unchanged mailbox stored every moved
message again, and brought a renamed folder back. After an upgrade from 0.1.0, a folder with a leading `~` was exported
and restored twice, and so was an mbox email with a `Content-Length` and a `>From` line.

**Cause.** An export deletes no file, and an import took the old files for current ones. 0.1.0 encoded those folder
names differently and unquoted those lines.

**Fix.** A file that its folder's UID list lacks is outdated. It is restored only if no stored message and no other file
has its bytes and date. The email id would not do, because a restoration changes it. The export writes the UID lists last,
empties those of removed folders, and lists the files whose emails have left the mailbox. Deleted mail thus returns to its
last folders, with its copies. Directories of 0.1.0 are renamed, and its unquoted form of an email counts as existing.

Moving the old file instead would be simpler, but the manual promises that an export deletes none.

**Limits.** In a backup that 0.2.0 wrote last, a renamed folder's old directory still looks current; one export by this
release corrects that. If a user deletes one of two copies and an export follows, an import does not restore that copy.

**Tests.** `BackupIT`: `repeatedExportRestoresDeletedMailOnceAndInItsLastFolders`,
`importRecognizesTheUnquotedEmailThatRelease01Stored`.
They failed without the fix, and the testers' scripts now exit with 0. That of tools-5 waited for feature level 2
exactly, and now accepts a later one.
