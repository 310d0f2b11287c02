# Comparing replicas

## Problem

Block checksums find damaged files, but not rows that were written differently, by a nondeterministic command or faulty
memory. Such a replica would give wrong answers once it led.

## Options

None but the last was built.

| Option | Verdict |
| --- | --- |
| A running hash of all writes | It costs apply-thread time on every write, and says nothing about rows that release 0.1.0 wrote or a checkpoint brought. |
| One digest of the whole shard | At 2 MiB/s a 190 GB shard would hold a snapshot for a day, and a leader change would lose the work. |
| Ranges that the leader delimits by two keys | The leader would read each range twice, and a replica with many extra rows would have no bound. |
| A start key and a byte budget | Chosen. Equal replicas stop at the same key, which is part of the digest. |

The digests return by RPC and not through the log, so a comparison changes no row. Followers remember where the last
range ended; otherwise each leader change would restart the pass, and a large shard's end would never be compared.

The rebuild takes a peer's state. The repair for corruption starts from the local checkpoint, which usually holds the same
wrong row; `ReplicatedShardTest` covers that case.

## Limits

A bug that all replicas share is invisible. A rebuilt replica can inherit another one's error, so
[it does not vote at first](../bugs/L5-copy-outvotes-correct-replica.md).
