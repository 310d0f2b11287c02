# A downloaded checkpoint was never deleted (replication-5)

**Found by** an independent tester (a model), in the area replication.

**How it showed.** After `add-node`, an expunged email stayed in the new replica's first checkpoint until its process
restarted. That directory's hard links kept a whole copy of the shard.

**Cause.** `CheckpointDownload` returned a reader that holds a reference to the directory. SOFAJRaft 1.4.1 closes that
reader only after a failed download.

**Fix.** The reader holds no reference. The storage's own one protects the latest checkpoint, and the library writes no
other while it loads a download. Closing the reader after the load would miss the paths that skip the load. No cost.

**Test.** `CheckpointDownloadTest.downloadIsDeletedByTheNextCheckpointAlthoughItsReaderIsNeverClosed`, which failed without
the fix. The tester's script now exits with 0.
