# W18: status calls a replica healthy until its damage is read

**Found** in an earlier review of this project.

**No complete fix exists.** Only a read finds damage, and it can occur right after the last read. A status that waited for
proof would never be healthy, at any scrub rate. `bug-tests/storage/unread_damage_is_reported_healthy.py` shows the delay.

**What is fixed.**

- The harm. `healthy` lets an operator restart a node, and unread damage on a second then stopped the shard. That replica is now
  [rebuilt from the third](bug-L3-L4-H10-H2-restored-or-current-disk.md). Checkpoints, downloads and proofs verify content, so
  unread damage does not spread.
- The unbounded delay. Each start began the scrub at the first row, so a node that restarted more often than a pass takes never
  read its last rows. The scrub now saves its position every 10 s, and finishes that pass first.

Files that only a checkpoint holds are still not scrubbed. The next checkpoint replaces them within about an hour, and they are
verified before any use.

**Tests.** `ScrubberTest.restartedScrubFinishesItsInterruptedPassFirst` failed with the saved position ignored.
