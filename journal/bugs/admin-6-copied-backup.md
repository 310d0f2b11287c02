# admin-6: a copy of a backup that 0.2.0 began restored deleted mail to an earlier folder

**Found by** an independent tester (a model), area operator's tools. This is what the [first fix](admin-2-3-4-6-9-10-12-import-and-export.md) left.

**Cause.** Release 0.2.0 did not record which file of a deleted email is its last. The import chose by change time, which no copy keeps.

**Fix.** Every export now makes that choice for the emails that have several unlisted files, and writes it to `mailrewind-deleted`
(`SupersededFiles.addLastUnlisted`). Later copies hold the list.

**Cost.** An export lists each directory once more, and reads the files of such emails. After a restoration it reads those again in every run.

**No fix exists for a copy that was made before the first such export.** Take two histories, with an export by 0.2.0 after each step. In one, an
email is appended to A, moved to B and deleted. In the other it goes from B to A. Both leave a file with the same name, bytes and
modification time in each folder, and the same empty UID lists. The right results differ, the copies are equal, and the cluster has
forgotten the email after its retention window. Restoring both files would be wrong in both histories. The email returns once, with its bytes.

**Tests.** `BackupIT.copyOfABackupOfRelease02RestoresTheLastFile` failed without the fix. `operator/copied_backup_of_earlier_release_misfiles_mail.py`
now exits with 0. Its scenario `unexported` checks the remainder, which the guide documents as a limit: each email returns once, as one of its files has it.
