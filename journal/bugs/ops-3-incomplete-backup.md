# A restore from an incomplete backup exited with 0 (ops-3)

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** The backup lacked a file of `mailrewind-deleted`, or a folder's `cur` and `new`.

**Cause.** `MaildirReader.listMissingFiles` read only the UID list, and `MaildirTree.find` needed one of those directories.
Nothing recorded a folder outside its own directory.

**Fix.** The deleted list is checked too, also in a removed folder. An export's control files identify a folder.
`mailrewind-folders` lists the directories, so that one that is missing altogether is reported. A backup of release 0.2.0 gets that file at its next export.

**Test.** `SourceReadersTest.listsAMissingExportedFileAsUnreadable` and `BackupIT.importListsAnExportedFolderThatIsMissing` failed without the fix.
`operator/restore_ignores_missing_deleted_mail` passes.
