# voter-2: an undo from a snapshot that a stopped shard lacks omits later mail

**Found** by an independent tester (a model).

**How it shows.** A shard is stopped. The operator creates a snapshot, and commits a repair from it with `--allow-unavailable`. The shard returns
before the coordinator reaches it, and its faulty filter discards an email. The undo ends `committed` without an error or an omission, and the
email stays discarded. With the snapshot's time as the rewind point, it is restored.

**Cause.** `ControlCommands.createSnapshot` names the shard's position when the request arrives, although the request has the snapshot's time.
`RepairValidator` accepts such a pending snapshot, so the operator cannot preview that shard's shorter range.

**Test.** `history/voter_pending_snapshot_omits_later_mail.py`.

Open.
