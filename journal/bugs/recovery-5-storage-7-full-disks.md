# recovery-5 and storage-7: nearly full disks stopped reads

**Found by** independent testers (models), in recovery and storage.

## recovery-5

**Symptom.** Mail filled a disk. The checkpoints for a low disk then flushed all memtables, which took the free space from
512 MiB to under 135 MiB. First reads and flag changes stopped, once for good.

**Cause.** `DiskMonitor` did not count the memtables, which may hold 768 MiB by default.

**Fix.** They count against the reserve, so new mail is refused while their flush still fits above it. The lower limits use the
real free space, because a running flush would count twice.

A related deadlock was found by reading: a checkpoint's hard links keep replaced files, and the library writes the next
checkpoint only after a new entry, which an exhausted disk refused. Such a replica now takes one batch after each checkpoint.

**Cost.** A node refuses mail earlier, by the size of its memtables, until their flush.

## storage-7

**Symptom.** The disks filled at once during a delivery. Every replica deleted its database, and reads stopped.

**Cause.** Each exception of the apply thread counted as damage.

**Fix.** After `ENOSPC` or `EDQUOT` the apply thread repeats the commit, which keeps its writes, while reads use the applied
state (`DiskFullRetrier`). A replica that stops meanwhile drops the batch and keeps its rows. A failed sync is still never
repeated. A replica that is elected while it waits hands over, because it cannot start to serve.

The first version still failed the script. After a timed-out write, a front-end probes for the leader, and that probe waited
for the blocked entry. It now needs only the quorum's confirmation, as reads do. A wrong guess at that failure stayed in, because
the race is real: a leader with almost no space waits for one election timeout before it hands over, so that it does not choose
a follower that has just run out too.

**full-disk.** If the leader changed while no replica could apply a committed entry, reads waited for space: the new leader cannot
know whether that entry was acknowledged. Each node now holds a `BallastFile`, which only such a leader deletes. Releasing it at the first failed write would
hand the space to the program that is still filling the disk. It costs 16 MiB per node, and helps once until the reserve is free again. The tests are
`FullDiskTest.newLeaderReleasesTheBallastIfItCannotApplyAnEarlierEntry` and `storage/failover_on_full_disks_stops_reads.py`.

**Limits.** A write that still fails after a minute with free space rebuilds the replica.

## Tests

In `FullDiskTest`: `unflushedBytesCountAgainstTheReserve`, `exhaustedFollowerAcceptsTheEntryThatItsNextCheckpointNeeds` and
`stateSurvivesAWriteWithoutSpace`. `DiskFullTest` writes a segment to `/dev/full`. Each failed with its fix disabled. The hand-over
of a waiting leader has no test. `recovery/memtable_flush_exceeds_disk_reserve` and `storage/full_disk_discards_replica_state`
now exit with 0.
