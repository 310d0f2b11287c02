# A damaged MANIFEST rolled a checkpoint back (fence-1)

**Found by** an independent tester (a model), who reviewed the verification of checkpoints.

**How it showed.** One bit was flipped in a length field of the leader's live MANIFEST. Its next checkpoint held old rows
under a new log index. Two replaced followers installed it, and five acknowledged emails were lost. After a compaction, the
replica instead reset for ever.

**Cause.** The verification left the MANIFEST to RocksDB, which takes a length beyond the file's end for an interrupted
write and ignores the rest. `StateMachineDriver` then continued from the higher of the two indexes, which hid the gap.

**Fix.** `ManifestFile` requires intact records up to the last byte, which holds for every checkpoint. Whatever the cause,
a replica whose installed rows end before the checkpoint's index now leaves service and is rebuilt from a peer. No cost
but reading the MANIFEST.

**Tests.** `CheckpointScanTest.findsAFlippedByteOrAZeroedTailInTheManifest` and
`RecoveryTest.checkpointThatHoldsLessThanItsIndexIsReplacedFromPeers`. Both failed without the fix, and the tester's script
exits with 0 in both scenarios.
