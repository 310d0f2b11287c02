# Bounding purges

## Problem

A purge was a predicate on `INTERNALDATE` that a shard evaluated whenever a request arrived. A new coordinator leader
starts each task again and a deposed one can still send, so the purge ran again on later and on restored mail.
`INTERNALDATE` also made mail that had just been moved to Trash look old.

## Options

They were compared on paper.

| Option | Result |
| --- | --- |
| Store only that the purge has finished | A repeat before the end still removes later mail. |
| Store the page cursor in the shard | Each mailbox is purged once, but at a time that depends on failures. |
| Derive arrivals from the history alone | No new field, but 30 days exceed the retention window, and each page of a large mailbox would read the purge's own verbs again. |
| **Store the arrival's position and time in the message row** | Chosen. As differences from the message id and `INTERNALDATE`, they take 2 bytes for mail that was never moved. |

Three arrivals write no row at their position: renaming a folder, restoring a mailbox, and publishing a staged cutover.
The layout index lists all three, so a purge reads it from its bound on.

For rows of release 0.1.0, the history up to the upgrade decides if it reaches back far enough. Otherwise the message
counts as having arrived at the upgrade. `INTERNALDATE` is only a lower bound of the arrival, so using it would delete.

## Refusals

Storing the coordinator's and the shards' refusals was not enough: the node that receives a request also refuses, for
example the deletion of a mailbox that does not exist yet. It now logs that refusal under the request's key. Syntax errors
are not logged, because every attempt gets them alike and they should not need a coordinator.
