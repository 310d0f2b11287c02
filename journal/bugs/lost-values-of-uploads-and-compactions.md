# A lost chunk of an unpublished upload, and a moved body in the backup

**Found** as leads by independent testers (models), by reading. Only the second was then shown on real processes, by `history/damage_backup_supplies_lost_body.py --scenario moved`.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Every replica loses a chunk before an email publishes its upload. That email would be acknowledged, and unreadable for good. | No email contained the value, so it counted as about to be reclaimed, and was never examined again. | `ReplaceLostValue` deletes an unpublished upload. The sender is refused as after an expiry, and sends the email again. If the email comes first, the next attempt gives it a placeholder. | `RetentionTest.unpublishedUploadIsDeletedIfAChunkIsLost` |
| A placeholder replaces a body that the backup has | Compaction had moved it since the backup's checkpoint. The log has only the command, not the bytes. | The leader downloads that checkpoint's files other than segments, and reads the earlier position from the value's row. | `ValueSearchTest`, `BodySegmentTest.checkpointWithoutSegmentFilesHasThePositionBeforeACompaction` |

**Rejected.** Searching the old segments by a rolling CRC-32C: in 1 GB, one search in five would find wrong bytes. Storing the previous position in the row: two compactions can
follow one checkpoint.

**Cost.** One download of the table files for each value that no replica, log or later position has. The placeholder waits while they do not fit above the reserve.
