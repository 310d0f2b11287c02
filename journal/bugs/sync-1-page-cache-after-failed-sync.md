# sync-1: data that only the page cache holds passes for durable

**Found** by an independent tester (a model) with `restart_after_failed_sync.py`: ext4 on a thin pool that fills up. The
node restarted after the failed sync and acknowledged 10 emails. After a remount, all 10 were gone.

**Cause.** Linux marks the pages of a failed write-back clean, and reports the error once. The running process knew that
and rewrote its tail. The next process read valid records from the cache, and synced only the seal behind them.

**The same mistake elsewhere.** Every sync in the product was read for what a later process does with its data.

| Data | Before | Now |
| --- | --- | --- |
| The log's last segment | Trusted | Rewritten from `log/synced` on, sealed or not. That is at most one segment, and normally one batch. |
| The spare segment | Its size counted as allocated space. | Deleted after a failed sync |
| Body segments | The failure was kept in memory. RocksDB still flushed the rows, also on close, so the next checkpoint certified cached bytes and the log was dropped. | The marker `sync-failed` makes the next open report damage. |
| A body's repair from a peer | The cache hid that the disk was still damaged. | The damaged bytes are written back, so the next read repairs them again. No test covers this. |
| A checkpoint download | A crash between the failed sync and the deletion left a file that the next download adopted. | Written under a temporary name |
| `address`, `log/id` | Written in place | The same, for all of `ChecksummedFiles` |
| Empty markers, checkpoint and generation names | A name in the cache counted as durable. | Their directories are synced at a start. No test covers this. |
| RocksDB's MANIFEST and table files | Safe | A test pins the assumption that each open writes a new MANIFEST. |
| A local checkpoint; `committed`, `stored-indexes`, `applied-term` | Safe: renamed into place after its syncs; lower bounds | Unchanged |

**Options.**

- Evicting the pages with `posix_fadvise` and reading the disk is only advice to the kernel, and needs a native call.
- Rewriting all body bytes since the last checkpoint at each start would cost up to `storage.log_size` of writes, for a
  rare failure. The marker costs nothing. Its gap: its creation must fail, the flush's own files in the same directory
  must then succeed, and the process must be killed before its next write, flush or close.
- A wrong guess: that ext4 would leave a newly allocated extent unwritten after a rewrite in place. On Linux 7.3, 300 KB
  were appended with a failing sync. Rewriting alone, evicting first and truncating first all survived a remount.

**Tests.** The script exited with 1 before. Five cases of `WriteAheadLogTest`, one of `BodySegmentTest` and one of
`CheckpointDownloadTest` failed before.
