# The undo's speed in 0.5.0, on separate machines

## First series: five nodes with the full load each

**Questions, written before the run.** The shared development machine has neither the disk nor the quiet cores for a node's full share of the history.
With 12.5 million verbs per node, how many verbs lack a replay segment, and what do the profiles of the replay, the commit and live traffic show?
Five storage nodes are the fewest that do not all hold every shard.
On the same data: what do the first changes to the pacing gain, and how does the undo behave with one node at half speed, and at twice the peak?
