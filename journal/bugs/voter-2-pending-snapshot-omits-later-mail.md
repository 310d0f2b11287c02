# voter-2: an undo from a snapshot that a stopped shard lacked omitted later mail

- **Found by:** an independent tester (a model). The fix of [tools-9](tools-9-stopped-shard-blocks-undo-options.md) made it reachable without a preview.
- **Symptom:** the shard returned while the coordinator had no quorum, and discarded an email. The undo ended `committed` without an error, and without restoring it.
- **Cause:** a snapshot got the shard's position when its request arrived, however late.
- **Fix:** from feature level 5, the request has its delay. Above 1 s, the shard takes the position of 1 s after the acceptance. It estimates that time both from the coordinator's stamp and from its own time less the delay, and takes the later.
- **What remains:** a request can wait up to 5 s for its shard, so the position can be that much later. Snapshots that are recorded at once still need no clock.
- **Tests:** `WorkDistributionTest.delayedSnapshotPrecedesTheMailSinceItsAcceptance` and the script `voter_pending_snapshot_omits_later_mail`.
