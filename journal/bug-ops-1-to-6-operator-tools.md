# Six bugs of the operator's tools (ops-1 to ops-6)

**Found by** an independent tester (a model), area operator's tools. **All are open, and no fix has been tried.**

| Id | How it shows | Cause | Script in `bug-tests/operator` |
| --- | --- | --- | --- |
| ops-1, loss | After an abort and a failed undo, `undo commit` commits a colleague's repair | `UndoCommands.mayReplaceReviewedRepair` looks only at the previous undo | `commit_after_failed_undo_takes_other_repair` |
| ops-2 | An mbox import from a pipe imports nothing, and exits with 0 | `MboxFile` maps the file's size, which is 0 | `mbox_import_from_pipe_imports_nothing` |
| ops-3 | A restore exits with 0 without a file of `mailrewind-deleted`, or a folder's `cur` and `new` | `MaildirReader.listMissingFiles` reads only the UID list, and `MaildirTree.find` needs one of those directories | `restore_ignores_missing_deleted_mail` |
| ops-4 | An export accepts another mailbox's directory | `MaildirExporter.claimDirectory` checks nothing without an installation id | `export_after_upgrade_mixes_mailboxes` |
| ops-5 | The leader's log omits automatic commits and aborts, and an undo's filter | `Commands.describeOutcome` lacks `describeUndoEffects` | `node_log_omits_audit_entries` |
| ops-6 | `MailrewindCorruptData` misses damage that precedes the first scrape | The rule has only `increase()`; so has `MailrewindCommandFailed` | `corrupt_data_alert_misses_first_scrub` |

**Leads, not reproduced:** the prompt of `undo commit` sends no `active_filter_version`; a folder whose import stops at the quota has the
source's UIDVALIDITY but not its UIDNEXT; the subscription of a folder named " " is lost. From the area clients: `ScanComparison.checkSender`
compares only the domain; `Delivery.decideSmtpReply` may never answer if only some copies get `HEADER_TOO_LARGE`; `QuotaDeferrals` is per front-end.
