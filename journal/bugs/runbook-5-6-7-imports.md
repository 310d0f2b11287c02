# Three imports that misfiled or omitted mail (runbook-5, runbook-6, runbook-7)

**Found by** an independent tester (a model), area runbooks.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| runbook-5 | After a refused export into a home directory, its import put INBOX into a folder `Maildir`. | The export created `cur`, `new` and `tmp` first. | It creates them after its checks. |
| runbook-6 | A message with 256 keywords of 255 bytes could not be restored. | The flags exceeded the request line's 64 KiB. | Flags above 16 KiB go into the body (`flags_size_bytes`). |
| runbook-7 | A repeated import skipped an email that a salvage had replaced with a placeholder. | The shard trusted the source id while the email had a message. | Up to the last email with a placeholder, it compares digests too. |

A longer request line was rejected: 1,024 connections without a token could hold 256 MiB. Comparing digests always was rejected because
an mbox email keeps its source id when its status fields change. After a salvage, such a changed email can be stored twice.

**Tests.** `BackupIT.refusedExportDoesNotChangeALaterImport`, `BackupIT.messageWithTheLongestKeywordsIsRestored` and
`ImportTest.aRepeatedImportRestoresAnEmailWithAPlaceholder` failed without the fixes. `operator/refused_export_misleads_import`,
`operator/restore_omits_message_with_long_keywords` and `recovery/import_skips_email_lost_to_damage` exit with 0.
`BackupIT.backupsDoNotNest` had relied on the refused export to create its outer Maildir, and now writes it.
