# single-copy: a lossy recovery kept mail, but no other lost write

**Found** by a review of the documented limits (a model).

**How it showed.** A discarded replica wrote its additional mail to Maildirs, and then erased the only copy of later moves, flags, folders, scripts and
passwords. The kept mail itself lost `\Answered`, `\Draft`, its keywords, and a folder name outside ASCII.

**Fix.** The replica also writes `shard-N-changes-TIME.tsv`, with the state of whatever has changed. The Maildir's file names have the two flags.
It is a file beside the directories, because operators import every directory of kept data.

**Rejected.** Applying those changes by itself: users have written to the surviving history since, and no order between the two exists.

**Cost.** The file holds the shard's password hashes until the operator deletes it. A recovery that has lost only flags now warns too.

**A sole account change.** It has no verb, so a replica without a later verb wrote nothing (`recovery/kept_data_omits_sole_account_change.py`). From feature level 5,
the shard's counters hold the position that follows the last account change. Writing the accounts always would warn after every recovery. Now a needless file
appears only if a shared account change follows the last shared verb. Rehashing a password is no change.

**What remains.** No command applies the file, and none can be right. Let the survivor have a message without a flag, the lost history flag it, and the user then
see it unflagged. One user is content and does nothing; another wants the flag back. Both leave the same two histories.
Mail that a survivor accepted under `--accept-single-copy` is lost with its only disk, which no program can prevent.

**Test.** `ShardReplicaTest.keptChangesHaveTheAccountsAndTheLaterFlagsAndFolders` and `accountChangeIsKeptWithoutALaterVerb`.
