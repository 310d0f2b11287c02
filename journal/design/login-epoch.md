# Ending sessions when a password changes

## Problem

A session compared its password hash with the shard's once a minute, so an intruder read new mail for that long after
`set-password`. An idling session checked only when something changed.

## Options

The costs are counted from the code, not timed.

| Option | Cost per command | Other faults |
| --- | --- | --- |
| Read the account before each command | A second quorum round trip | The password can change between the two requests. |
| Tell the front-ends | None | A front-end that misses the message keeps its sessions. |
| Send a digest of the hash with each request | One more row, on the apply thread too | The account row is outside the row cache, so every cached read would move to the request pool. |
| Send a counter that the mailbox's head row holds (chosen) | None: every request reads that row | It changes a row, so it needs a feature level. |

The shard compares the counter in the same state in which it reads or writes, so no request that is ordered after the
change succeeds. A new mailbox at a reused address continues its predecessor's counter.

Until a shard has the feature level it gives out no epoch, and sessions use the first option. They adopt the epoch with
the first answer that has one and still shows their hash, so a change made before the level rose is not missed.
