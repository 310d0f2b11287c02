# Writing rows behind (not merged)

## Problem

A storage node takes 0.8 cores at 750 commands/s and 200 deliveries/s; the target is 0.4. [A prototype](serving-prototypes.md) with folder
state in memory used 59% less, but it also left out SOFAJRaft, Sieve, request ids and history. In a profile of the real node, RocksDB's writes
take 7.5% of the samples and its reads roughly as much. So memory alone cannot halve the cost.

## What was built

[The patch](../patches/write-behind.patch) applies to 9391008e. Committed rows stay in immutable sorted arrays until a replica has 512 or 256 KiB, and
then reach RocksDB as one batch with their applied index. All readers merge them with one shared RocksDB snapshot. Checkpoints, erasure and a stop write
them first. `META` gets a row cache. Decoded mailboxes in memory were not built.

## Measurements

All are single runs at load averages of 85 to 180 on 32 cores, with the four servers' cores saturated. Figures are cores per storage node.

| Both builds at the same time, on the same cores | Before: apply threads; all | After |
| --- | --- | --- |
| 1,125 commands/s and 300 deliveries/s, two samples | 0.149; 0.482 and 0.158; 0.521 | 0.121; 0.478 and 0.126; 0.509 |
| 450 and 120 offered, three samples; both fell a minute behind | 0.079; 0.243, 0.082; 0.269 and 0.092; 0.316 | 0.060; 0.235, 0.068; 0.272 and 0.073; 0.327 |

The commit fell from 9.2% of the samples to 3.8%. One cluster with the patch, at 2,250 commands/s and 600 deliveries/s, changed its variant every second, 25 times each:

| Variant | Apply | RPC | Request pool | Log writer | Sum |
| --- | --- | --- | --- | --- | --- |
| Each commit writes to RocksDB | 0.258 | 0.175 | 0.141 | 0.105 | 0.679 |
| Rows written behind | 0.194 | 0.203 | 0.168 | 0.120 | 0.685 |
| Also every read on the I/O thread | 0.211 | 0.261 | 0.078 | 0.120 | 0.669 |
| Rows written behind, and one sync per commit (unsafe) | 0.218 | 0.215 | 0.180 | 0.103 | 0.716 |

Applying is a fifth cheaper, but the total did not fall. The other threads woke more often, probably because batches became smaller. With saturated cores
the sum may only show what was available, so these runs do not refute a gain either.

## Why it is not merged

No total gain is shown, and no fault campaign passed. The store's and the shard's unit tests pass. Two campaigns of 13 faults, which shared their
cores with other load, found no loss and no wrong answer, but missed time limits: in one an undo ended 5 s late and a mailbox that it had deleted was then still expected, and in the other 229 operations were too
slow during an undo. No campaign ran without the patch under that load. Repeat the measurements and a campaign on idle cores before merging it.
