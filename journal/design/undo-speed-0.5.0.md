# The undo's speed in 0.5.0, on separate machines

## First series: five nodes with the full load each

**Questions, written before the run.** The shared development machine has neither the disk nor the quiet cores for a node's full share of the history.
With 12.5 million verbs per node, how many verbs lack a replay segment, and what do the profiles of the replay, the commit and live traffic show?
Five storage nodes are the fewest that do not all hold every shard.
On the same data: what do the first changes to the pacing gain, and how does the undo behave with one node at half speed, and at twice the peak?

## Second series: five nodes again

**Questions, written before the run.** With kept replays, prepared cutovers and cheaper verbs and cutovers, what is the largest cost now, in a first undo and in one that
covers it? Do the workers use the idle cores, which no shared machine can show? What does a node that is killed in the commit add?

## Third series: the full size

**Questions, written before the run.** On the same 40 machines, how do 0.4.0 and the changed build compare at peak traffic, with a zone killed in the commit, at twice the peak, and with
a tenth of the nodes at half speed? Where does the time go now? Do leaders stay where they are? Five nodes cannot show a tail or the loss of a zone.
