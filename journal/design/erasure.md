# Bounding how long deleted mail stays on disk

**Problem.** With one minute of retention, a deleted mailbox's mail was in the Raft log 20 minutes later. Every rule that
freed space was triggered by volume: a segment ended when full, a recycled file was overwritten when needed, and a family
was rewritten at a quarter of garbage. On a quiet node, or for one small mailbox, none of them ever fired.

| Option | Outcome |
| --- | --- |
| A key per mailbox, destroyed on deletion | Not built. It does not cover single messages, and the key's own copies have the same problem. |
| RocksDB's periodic compaction | Not tried. It rewrites blob files only below the age cutoff, and a permanent cutoff of 1 would rewrite them in every compaction. |
| Stop recycling segments | Rejected. Appending to a new file makes each sync commit the file system's journal. |
| Timers on top of the volume rules | Chosen. Under load they add one segment change per hour. |

A recycled file keeps old records behind its new ones, for ever if it is never filled again. So the space behind a seal is
zeroed, off the write path.

The intervals follow `storage.retention`, since an operator who shortens that expects mail to go sooner. The rate limit keeps
a short retention on a large node from rewriting continuously at full speed. By calculation, the default rewrites 4.5 TB per
week, or 7.4 MB/s. That was not measured, nor was the effect of rewriting a large shard on request latency: the limit is
an average, and each family is rewritten at full speed.

**Check.** On an idle local cluster with one minute of retention, one mailbox with 3 of 60 emails was deleted, and the data
directories were searched for its text every 20 s. It had left the log after 102 s, the table files after 122 s and the
checkpoints after 143 s. The machine was busy.
