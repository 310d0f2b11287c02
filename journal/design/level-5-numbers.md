# Feature level 5: reserved numbers, and what a gap ends

All fixes of 0.5.0 share feature level 5 and undo rules version 5. Both may change freely until the release.
`ShardReader.getLastPositionBelowLevel5` tells which verbs are older than the level.

## Numbers

As for [level 4](level-4-numbers.md), each area has a range, so that two branches cannot take one number. The protobuf range
applies to each message and enum that 0.4.0 has. A new message numbers its fields from 1.

| Area | Protobuf numbers | `STATE` tags | `META` tags |
| --- | --- | --- | --- |
| Undo rules, families, restores | 400-419 | `b` `c` `d` | `G` `H` |
| Retention and history pins | 420-429 | `e` `g` | `P` `Q` |
| Backup | 430-449 | `h` | `B` |
| Filters | 450-469 | `i` `j` | `F` |
| Outbox | 470-489 | `k` `l` | `N` `R` |
| Replication, damage, deadlines | 490-519 | `m` | `D` `M` |
| Operators' tools | 520-539 | `n` | `I` `T` |
| Undo speed | 540-559 | `s` `t` | `U` `V` |

`released-schema.properties` has the column of 0.4.0, generated from the descriptors of ab758081 that a shard's log and its
requests can reach.

## During the upgrade from 0.4.0

`Backend.checkUpgradeFinished` compared with the latest level, so raising that alone would have refused everything that 0.4.0
added, such as `sieve` commands and incident detection, although every node knows it. Those now need level 4. Undos, commits,
restores, purges, imports and `backup init` still wait for the rise, because their rules or formats can differ between the nodes.

## What a gap in the history ends

A lossy gap (a forced recovery that may have lost entries, or a backup restore) raises one question: what may the lost timeline
have done? The answer is the same for undos and for outgoing mail: at most what had been directed or queued before the gap.

| | Ended or shortened by the gap | Not affected |
| --- | --- | --- |
| An undo's range | The extent whose commit was directed before the gap. The report says so. | Stages and commits that are directed after it |
| Outgoing mail | Whatever the lost timeline may have sent: entries queued before the gap, and late forwards of earlier deliveries by an undo that was open then. An email without a kept copy goes to INBOX. | Mail of later deliveries |
