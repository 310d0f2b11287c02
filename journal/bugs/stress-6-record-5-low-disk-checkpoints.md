# stress-6, record-5: a low disk stopped the backup, and a full one stopped reads

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| At the reserve, the backup ended before 155 to 385 acknowledged deliveries. | The log was cut at once, and the new run's checkpoint was refused for the same shortage. | With a backup, every replica keeps its entries for 15 s on a low disk. A run's first checkpoint is always uploaded. |
| On ext4 without a free block, every login failed. | The library fails a replica if it cannot create a checkpoint's directory, and each restart tried again. | No checkpoint starts below 4 MiB. |

Holding entries up to the uploaded index was rejected. Followers do not know it, leaders change often at the reserve, and an unreachable store would
keep the disk low and so delay mail.

The uploader's own checkpoint could also remove entries that awaited upload, if it followed a scheduled one within 3 s. It now uses that one.

**Cost.** With a backup, the last 15 s of the log are freed 15 s later.

**Tests.** `BackupSupportTest`, `PrunerTest.lowDiskStopsAllCheckpointsButTheFirstOfARun`, `history/low_disk_stops_backup`,
`history/record_full_ext4_disk_stops_reads`.
