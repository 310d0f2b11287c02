# recovery-5 and storage-7: nearly full disks stop reads

**Found by** independent testers (models), in recovery and storage. **Both are open, and no fix has been attempted.**

| Id | What showed | Proposed fix | Script in `bug-tests` |
| --- | --- | --- | --- |
| recovery-5 | On a low disk, flushing the memtables uses up the reserve. First reads and flag changes stop, sometimes for good. | Count the unflushed bytes against the reserve | `recovery/memtable_flush_exceeds_disk_reserve` |
| storage-7 | A disk that fills suddenly makes a failed write look like damage, so replicas delete their readable state | Retry `WriteBuffer.commit` after an I/O error, since it keeps its writes; never retry a failed sync | `storage/full_disk_discards_replica_state` |
