# witness-drop: a returning replica erases the last copy of acknowledged mail

**Found** as an argument in [L4's entry](replication-11-recovery-6-L4-conflicting-histories.md), and shown by an independent tester (a model).

**How it showed.** A follower stored an email and died before it learned of the commit. The leader's disk was restored, and `cluster resume`
restarted the shard without that follower. On its return it truncated the entry. The cluster was healthy, and no node had the email.

**Cause.** `HistoryGuard` protects only applied entries. Raft may overwrite the others, which is safe only if no disk was restored.

**Fix.** `UnsharedEntries` refuses entries or a checkpoint that would replace the log's end across a resume's skipped terms. The replica
stops, applies those entries, writes their mail to `shards/kept/`, resets its state, and starts again. `cluster status` warns of the directory.
A marker holds the first index and the position before it, so a crash or a full disk only repeats the save.

Reporting a conflict was rejected. A leader that dies under load nearly always has an uncommitted entry, so every harmless resume would then
have needed `force-recover --accept-data-loss`. Applying the entries to a second database would need the space of a salvage.

**Cost.** After a resume, a returning replica with such entries verifies its checkpoint and replays its log once. It may keep mail that was never
acknowledged or, if it downloads a checkpoint, that the group has too; `mailbox import` skips what a mailbox has.

**Not kept:** the coordinator's entries, changes other than mail, and the entries of a replica that is out of service with damage.

**Tests.** `UnsharedEntriesTest`; three of its cases fail without the check. `recovery/returning_witness_truncates_acknowledged_mail.py`.
