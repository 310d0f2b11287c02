# Several undos at once

## Problem

A trial as a mail host had a cluster-wide undo in preview, and a one-mailbox repair was refused: "one undo runs at a time".
The only way on was an abort, which discarded 700 scan results. With 3 of 12 shards stopped, the undo of a mailbox on a
running shard never began.

## Options

| Option | Result |
| --- | --- |
| Allow only disjoint scopes | Rejected. The undo that blocks the helpdesk has no scope, so it overlaps every other. |
| Order commits by undo number | Rejected. The helpdesk's undo would wait for the review of the earlier one. |
| A state per undo, and cutover numbers per mailbox | Chosen. `AppliedUndos` lists the applied undos above the lowest open one, so `lastUndo >= undo` no longer skips a repair. |

## Decisions

- A shard keys an undo's state by a *slot*, which is the undo's number. An undo that an earlier release opened stays in slot 0,
  under that release's keys, so its log entries apply as before.
- The highest undo decides a delivery's verdict, whatever the order of the commits. With two open repairs of one delivery, one
  preview would be wrong. So the second is refused, and so is a revision that a later, committed undo would override.
- A mailbox has one overlay, so a shard runs the commits of overlapping scopes one after the other. Replays never wait.
- An undo whose scope lists only addresses goes to their shards alone. Its revert is removed from the directives for the
  other shards, which would refuse an unknown undo.

## Stopped shards

| Option for `--allow-unavailable` | Result |
| --- | --- |
| Mark the undo committed, and track the missing shards beside it | Rejected. A revert or a verification would meet shards that lack the undo, and each would need its own ordering. |
| Keep it `committing` until they return | Chosen. A returning shard takes the path of one that has lost a commit in a forced recovery. The cost: no revert until then. |

Only the first step of `undo run` waits for the 5 s timeout. The later steps start with its list of unavailable shards, and
still include a shard that answers.

## Measurement

One run on a shared, loaded machine: a local cluster, 125 mailboxes of one email each, and 8 one-mailbox undos per row, from the
API request to `committed`.

| Open undos | Median | Maximum |
| --- | --- | --- |
| None (the first includes warm-up) | 0.12 s | 0.44 s |
| 99 of one mailbox | 0.10 s | 0.12 s |
| Those, and a replayed cluster-wide one | 0.09 s | 0.11 s |

Not measured: large mailboxes, and a cluster-wide undo that is running. Beside a cluster-wide commit, a small one waits until that
shard has finished, so the target of 2 s is not met on a large shard.
