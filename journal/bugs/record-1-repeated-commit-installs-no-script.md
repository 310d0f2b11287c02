# A repeated `--user-filter` commit installed no script (record-1)

**Found by** an independent tester (a model).

**How it showed.** After a forced recovery had lost the commit, its repeat returned the old mail, but the faulty script stayed active and discarded new mail.

**Cause.** The coordinator ends a repeated repair at the time of the lost commit, and a shard took that `until` for the operator's, which means "install nothing".

**Fix.** `Repair.is_until_commit_end` marks it. The script is installed, and replaces the faulty one up to the repeated cutover.

**Cost.** A script that the user activates between the recovery and the repeated cutover is replaced too, as during any commit.

**Tests.** `CommandsTest.repeatOfALostCommitStillInstallsTheUsersScript`, `UserFilterUndoTest.repeatedCommitReplacesTheScriptAlsoAfterTheLostOne`;
`history/record_lost_commit_keeps_faulty_script.py`.
