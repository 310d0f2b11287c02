# W18: status calls a replica healthy until its damage is read

**Found** in an earlier review of this project.

**No complete fix exists.** Take two runs that differ only in that a block of one disk changes silently at time t. Until the node reads
that block, every process has the same inputs in both, so the status is the same. It is either healthy in the damaged run, or unhealthy
in the intact one, and then always, since t is arbitrary. To report any damage within d seconds, a node with S bytes must read S / d
bytes per second: 100 GB/s for 2 TB and 20 s. Peers' checksums do not help, because the block must be read to be compared.
`bug-tests/storage/unread_damage_is_reported_healthy.py` shows the delay: at its `storage.scrub_rate`, 20 s cover 1.3 MB of 18 MB.

**What is fixed.**

- The harm. `healthy` lets an operator restart a node, and unread damage on a second then stopped the shard. That replica is now
  [rebuilt from the third](L3-L4-H10-H2-restored-or-current-disk.md). Checkpoints, downloads and proofs verify content, so
  unread damage does not spread.
- The unbounded delay. Each start began the scrub at the first row, so a node that restarted more often than a pass takes never
  read its last rows. The scrub now saves its position every 10 s, and finishes that pass first.

Files that only a checkpoint holds are still not scrubbed. The next checkpoint replaces them within about an hour, and they are
verified before any use.

**Tests.** `ScrubberTest.restartedScrubFinishesItsInterruptedPassFirst` failed with the saved position ignored.
