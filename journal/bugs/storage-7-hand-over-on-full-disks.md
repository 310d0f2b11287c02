# storage-7 again: a hand-over on full disks stopped reads

- **Found by:** the script `storage/full_disk_discards_replica_state` in CI.
- **Symptom:** after all three disks had filled at once, the shard had no leader, and no read succeeded.
- **Cause:** a regression of the hand-over for a file system that refuses writes despite free bytes. A write can fail before any node has sampled
  its free space, so the leader handed over to a follower that was about to fail the same write. A new leader cannot serve before it has applied that entry.
- **Fix:** that hand-over waits until the write has failed for 3 s with free bytes.
- **Cost:** a leader that lacks inodes is replaced 3 s later.
- **Test:** `LeaderProgressTest.leaderStaysIfAllDisksFillUpBeforeTheirNextSample`, which failed without the fix, and the script.
