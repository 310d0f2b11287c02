# The cluster's time

## Problem

Release 0.1.0 used four clocks: the shard leader's for stamps, the coordinator leader's for its records, the receiving
node's for `6h` and `30d`, and the worst node's error as a margin around time points. Independent checks made each of
them change a result: an undo that restored nothing, one widened by an hour, a refused `--revert-undo`, and a purge of new
mail.

## Options

Only the last was built. The others were rejected on paper, so there are no numbers to compare.

| Option | Why not |
| --- | --- |
| Repair the time index afterwards | A leader that is behind stamps an hour of verbs with one time. The information is gone. |
| A node with a wrong clock gives up leadership | It logs wrong stamps until it notices, and the admin node and the margin need fixes of their own. |
| Followers add their clocks to each acknowledgement | The stamp must be in the entry before it is sent. |
| System clock plus the median of the peers' offsets | A jump is wrong until the next sample. With one node down, two clocks have no median. |
| Keep the last sample of a node that is down | A node that stopped with a wrong clock would keep its vote, and outvote the right clock together with the next wrong one. |
| **Monotonic clock plus an offset that only a majority can move** | Chosen. |

A sample bounds a clock's offset between the send and the receive time. The offset is clamped between the bound that a
majority is above and the bound that a majority is below. With one wrong clock that range always contains a right one,
however slow the answers are. Two clocks that disagree give a wide range, which contains the previous offset, so holding
the time needs no special case. On one machine the clamp never moves the offset.

## Limits

- After a full stop, two nodes that disagree cannot know which is right. Release 0.2.0 let each leader stamp its own time
  after 15 s. Now [no leader logs an entry](../bugs/W4-W10-wrong-clocks.md) until another clock has confirmed its own.
- If a machine is suspended, its monotonic clock stops, and its time is behind until the next sample.
- `ClockQuorum` stays. Setting a shard's time back merges rows of its index, so it asks the voters afresh.

## The retention budget

The retention clock lags after an outage by design, and the horizon cannot pass it, so the budget could not reclaim
anything newer. Letting it jump to the present would expire all history from before the outage, and so would the old
estimate, which spread the bytes evenly over time, including the gap. The estimate now spreads them over positions, and
the clock catches up only as far as the new horizon needs.
