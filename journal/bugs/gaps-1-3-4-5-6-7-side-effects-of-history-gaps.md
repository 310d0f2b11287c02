# Holes in the fix of recoveries (gaps-1, gaps-3 to gaps-7)

**Found by** an independent tester (a model), in the area gaps, who attacked [that fix](W9-L6-recovery-reuses-identifiers.md). gaps-3 and
gaps-4 were caused by it.

| Bug | How it showed | Cause | Fix | Script in `bug-tests/recovery` |
| --- | --- | --- | --- | --- |
| gaps-1 | Nodes that returned after their shard had been rebuilt elsewhere deleted the last copy of the lost mail | Only a discard kept mail | A moved replica asks the leader for its gaps, and keeps its later mail if it lacks one | `returned_replica_loses_its_mail.py` |
| gaps-3 | The repeat of a lost `--cancel-client` undo cancelled an `APPEND` that followed the recovery | A range without an end reaches to the cutover | The repeat ends at the original commit | `repeated_commit_cancels_later_writes.py` |
| gaps-4 | After a resume on full disks, the shard served no read | It waited for a gap that it could not log | The gap may use the whole reserve. If even that fails, a shard whose gap only skips serves reads, and refuses every command. | `resume_on_full_disks_stops_reads.py` |
| gaps-5 | A new folder got a lost folder's `MAILBOXID` | Folder ids did not skip | A folder that is created or renewed after a gap adds its UIDVALIDITY to the id | `forced_recovery_reuses_folder_id.py` |
| gaps-6 | Lost mail that a filter had discarded was not kept | Only folders were written | It gets a Maildir of its own | `kept_mail_differs_from_lost_mail.py` |
| gaps-7 | Importing the kept Maildir duplicated mail that was in another folder | The import matches across folders only the files of an export | The files have an export's names | The same, with `--scenario duplicated` |

**Cost.** A moved replica is deleted only while its shard has a leader.

**The rest of gaps-3.** A shard that was recovered into its own unfinished commit continued it with an open range. So did one that got a
lost commit from a recovered coordinator, which does not know when that commit ended. Now the shard ends the range itself: a commit that
cancels clients reaches only to the shard's last lossy gap since the commit began. Directives carry that time, and shards return it to a
recovered coordinator. If such a commit really was unfinished, the client's writes after the recovery need another undo.
`ForcedRecoveryTest` failed for both paths with the fix disabled, and `history/recovered_commit_cancels_later_write.py` now exits with 0.

**Tests.** Each script exited with 1 for the tester, and exits with 0 now. `CommandsTest.repeatOfALostCommitCancelsNoLaterWrite` and a check in
`HistoryGapTest` cover gaps-3 and gaps-5; they were not run without the fix. The other four have tests that failed with their fix disabled:
`GroupHostTest` for gaps-1, and two cases of `ShardReplicaTest` for gaps-4, -6 and -7. That of gaps-1 checks the order of the calls, and that of gaps-7 the files' names.
