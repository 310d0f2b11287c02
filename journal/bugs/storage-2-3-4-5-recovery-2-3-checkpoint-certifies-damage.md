# A checkpoint certified damaged bytes (storage-2 to -5, recovery-2, recovery-3)

**Found by** two independent testers (models), in the areas storage and recovery.

## How it showed

Each case starts with four bytes that are damaged on one node before its next checkpoint.

| Bug | Then | Result |
| --- | --- | --- |
| storage-3 | The damaged leader's followers are replaced in turn | Both copy the damaged attachment, and the email is lost |
| recovery-3 | The same, with a table file | All replicas reset in a loop, and the rows are lost |
| storage-4 | A compaction step moves the damaged body | The replica reinstalls its checkpoint and fails again, for ever |
| storage-5 | A read meets the damaged table file | The same loop |
| storage-2 | The body is repaired in place, later one on a second node too, and the third disk is replaced | Both intact replicas take their checkpoints for damaged |
| recovery-2 | One follower copies the damage, the leader repairs its own copy, and the other follower is replaced | The damaged copy counts as a proof, and the only intact one is erased |

## Cause

`Checkpoint.assemble` computed each file's CRC from the disk, and later checkpoints took it over unread. Downloads, proofs
and resets trusted only that CRC. It matched damage from before the checkpoint, and stopped matching after a repair.

## Fix

`StateMachine.verifyCheckpoint` checks the checksums that were computed in memory. `CheckpointScan` implements it for a
shard: RocksDB's `SstFileReader` for tables, a parser for blob files, and each live segment value's CRC. It repairs a value
from a peer. `CheckpointVerifier` runs it on the new bytes of a checkpoint or download, and on everything for a proof or
a reset. A checkpoint that fails for corruption, such as a missing segment file or a failed sync, now resets the replica;
before, it only logged a warning. The scrub starts over when the rows are replaced.

For a segment file the manifest's CRC no longer decides anything, on either side of a download. That also covers the wrong
manifests that 0.2.0 left, and damage in deleted values. A mismatch leaves a marker, and the next checkpoint recomputes
that CRC, which a 0.2.0 peer needs.

Rejected after reading the library: forcing a checkpoint after each repair. SOFAJRaft writes none unless an entry has
applied since the last one, and a replica that is out of service applies none. Rewriting the manifest in place would need
two files to change atomically.

## Cost

A checkpoint reads its new bytes twice, a download reads its files back before the install, and a proof or reset reads
the checkpoint twice. None of this was timed. A shard whose replicas all inherited the same damaged value from 0.2.0 now
stops when the scrub or a client meets it, until `cluster force-recover`, as it already did for later damage on all replicas.

The 30-byte header of a blob file has no checksum; its fields are only checked for possible values. This fix at first missed
[the MANIFEST](fence-1-damaged-manifest-rolls-back.md).

## Tests

- `ReplicatedShardTest`: `checkpointRepairsABodyThatWasDamagedBeforeIt`, `tableFileThatWasDamagedBeforeACheckpointIsReplaced`
- `CheckpointDownloadTest`: `damageWithAMatchingChecksumIsNeitherDownloadedNorAProof`,
  `repairedFileIsIntactAndTheNextCheckpointRecomputesItsChecksum`
- `ScrubberTest.installedCheckpointIsVerifiedAtOnce`
- `CheckpointScanTest` flips 200 bytes of each kind of file. One run with every byte missed none.

The first five failed with the content check and the scrub's restart switched off. The six testers' scripts, which
showed these bugs on 0.2.0, exit with 0.
