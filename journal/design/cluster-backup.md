# Continuous backup

**Problem.** Exports omit accounts, filters and history, and nothing protected against the loss of a whole cluster.

| Decision | Alternative | Why |
| --- | --- | --- |
| The leader reads committed entries back from its log. | A replicated archive index that holds the log | A hold needs a bound, and beyond the bound a gap exists anyway. Without one, Raft does not change and no disk can fill. |
| The run's object records the progress. | An index in the state machine | It needs no log command, and a new leader reads one object. Overlapping batches are harmless, since committed entries are equal. |
| A time in the run's object | Marker entries in the log | Idle shards stay idle. |
| Blocks at fixed offsets, named by a keyed digest | Whole files | Segments grow and are equal on all replicas. Table names repeat between replicas with other content. |
| Every replica restores from the store. | One replica, then `force-recover` | It reads three times as much. But the cluster starts whole, and there is no time with a single copy. |
| A mailbox is exported from a stopped copy of its shard, through the export's own routes. | A second Maildir writer on the node | Keywords, scripts and UID lists are written once, and the files arrive on the operator's machine. |
| JDK AES-GCM with a key per object | Tink | Objects are small, so nothing needs seeking, and Tink pins another protobuf. |

## Cost

One run with three storage nodes, 12 shards and a directory store, on eight cores shared with other work: 24 LMTP connections delivered 1,040 emails
of 4 KB per second. The lag was at most 3.1 s. The backup's threads used 3.3 s of the nodes' 107 s of CPU time. No checkpoint fell into that window.

## What it does not achieve

- A body is uploaded twice, in the log and in a checkpoint. Once would need log batches that refer to segment offsets.
- Each group writes its run every 3 s: 9 million requests a day for 320 shards. One object per node would need an index for restores.
- A leader that is paused between its quorum check and a deletion can delete a block that its successor has just reused. The upload lists the
  blocks again before it writes a manifest, which narrows that to the pause itself. `backup verify` shows it, and the next checkpoint sends the block again. [Format 2](backup-format-2.md) has since closed this.
