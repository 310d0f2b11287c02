# single-copy: a lossy recovery kept mail, but no other lost write

**Found** by a review of the documented limits (a model).

**How it showed.** A discarded replica wrote its additional mail to Maildirs, and then erased the only copy of later moves, flags, folders, scripts and
passwords. The kept mail itself lost `\Answered`, `\Draft`, its keywords, and a folder name outside ASCII.

**Fix.** The replica also writes `shard-N-changes-TIME.tsv`, with the state of whatever has changed. The Maildir's file names have the two flags.
It is a file beside the directories, because operators import every directory of kept data.

**Rejected.** Applying those changes by itself: users have written to the surviving history since, and no order between the two exists.

**Cost.** The file holds the shard's password hashes until the operator deletes it. A recovery that has lost only flags now warns too.

**What remains.** No command applies the file. An account stores no position of its last change, so a replica with no later verb writes nothing
(`recovery/kept_data_omits_sole_account_change.py`). Writing the accounts always would warn after every recovery that has lost nothing.
Mail that a survivor accepted under `--accept-single-copy` is lost with its only disk, which no program can prevent.

**Test.** `ShardReplicaTest.keptChangesHaveTheAccountsAndTheLaterFlagsAndFolders`.
