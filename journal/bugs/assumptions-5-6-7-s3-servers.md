# assumptions-5, -6, -7, lead 4: real S3 servers, and transient errors in a restore

**Found by** independent testers (models), with a mock that follows the servers' documents and bug reports.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A bucket with Object Lock refused every write, and `backup create` did not say why. | No checksum | `Content-MD5`. The command prints the nodes' warnings. |
| Status 200 with an error counted as a write. | The reply was not read. | It needs an `ETag`. |
| A truncated listing without a token looped. | The same request was repeated. | The next one has the last key as `start-after` and `marker`. A repeated page is an error. |
| Three `SlowDown` replies, or a node's freeze of 3 s, ended a restore. | No retry | Both are retried for 5 minutes. A refusal such as 403 is not. |
| A repeated restore downloaded everything again. | It had a new installation id. | The first node keeps the id and the terms, and each node keeps the shards whose source is unchanged. |
| `--mailbox` could use the disk reserve. | Only the checkpoint's size was checked. | The free space is checked before each object. |

The first fix only refused a listing without a token. That would have left a confirmed backup on such a server unrestorable.

**Cost.** An MD5 per object. A shard that was half downloaded starts again, and so does a repeated `--mailbox`.

**Tests.** `S3StoreTest`, `ClusterBackupIT.restoreOutlastsARestartedNodeAndADamagedCheckpoint`, and the scripts of the four ids.
