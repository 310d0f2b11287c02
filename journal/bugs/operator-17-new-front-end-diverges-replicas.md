# operator-17: a new front-end makes old and new replicas diverge

**Found by** an independent tester (a model), in the operator's tools.

**Symptom.** A 0.2.0 front-end delivered mail with a Message-ID and no `Received` field while a storage node ran 0.1.0. The replicas'
duplicate rows differed. After a later repeat, their UIDs differed, and a leader change lost acknowledged mail.

**Cause.** The front-end sent `CompleteDelivery.identified_fingerprint` at feature level 1. Release 0.1.0 ignores the field, and 0.2.0
applies it. Nothing but each author's care kept a new field out of the log before the rise.

**Fix.** `ReleasedSchema` holds the field numbers that each release can read. Below the latest level, `ShardClient` removes the later
fields from each write, because an old leader logs anything, and `Proposer` removes them from each command, also inside an encoded undo
command. A later operation or enum value is refused as retryable. A field that the table lacks counts as level 3, so a new field is safe
by default.

**Rejected.** An early return in `DuplicateDetector.recordCompletion` would differ from 0.2.0 on entries that are already logged.

**Cost.** Until the rise, each write is copied by reflection once per side, and mail with only a Message-ID has 0.1.0's longer duplicate
window. It does not help a 0.2.0 front-end that talks to a 0.1.0 leader: neither can be changed.

**Tests.** `ShardClientTest` and `ProposerTest.firstLevelLogsNoFieldThatItsReleaseIgnores`; both failed with `restrictToLevel` returning its
argument. `bug-tests/operator/upgrade_rollback_diverges_replicas.py` exits with 0.

`ReleasedLogTest` now also applies logs of level 2, and compares rows and replies. A copy of 05d51b9 was patched to write them out
while its shard and property tests ran. The 27 files in `log-2` are a greedy cover of the field paths in 237 such logs. One further log was
dropped, because its test had changed rows by a salvage. Logs of level 3 can be frozen only at the release.
