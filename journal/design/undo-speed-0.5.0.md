# The undo's speed in 0.5.0, on separate machines

## First series: five nodes with the full load each

**Questions, written before the run.** The shared development machine has neither the disk nor the quiet cores for a node's full share of the history.
With 12.5 million verbs per node, how many verbs lack a replay segment, and what do the profiles of the replay, the commit and live traffic show?
Five storage nodes are the fewest that do not all hold every shard.
On the same data: what do the first changes to the pacing gain, and how does the undo behave with one node at half speed, and at twice the peak?

Each row is one run with 62.5 million verbs, under peak traffic per node, and no mailbox was wrong. Rows 2 to 4 are later undos of the same window.

| Build | Case | Undo (replay; commit), s | Client p99 (before), ms |
| --- | --- | --- | --- |
| 8a0fa865 | First undo | 9.7 (4.7; 4.5) | 70 (22) |
| fdf1cfa7 | After a restart | 17.2 (10.9; 5.8) | 62 (22) |
| fdf1cfa7 | Twice the peak | 14.9 (10.0; 4.3) | 60 (30) |
| fdf1cfa7 | One node on half its cores | 14.5 (8.7; 5.3) | 65 (18) |

Only 0.08% of the first undo's verbs had no segment. The surprise was that a replay over an earlier undo cost 30 to 42 core-seconds per node instead of 20, so the earlier ratios for a killed zone
and for twice the peak had mixed two causes. The gain of the pacing cannot be read from these rows.

## Second series: five nodes again

**Questions, written before the run.** With kept replays, prepared cutovers and cheaper verbs and cutovers, what is the largest cost now, in a first undo and in one that
covers it? Do the workers use the idle cores, which no shared machine can show? What does a node that is killed in the commit add?

| a854684a, on other hosts | Undo (replay; commit), s | Client p99 (before), ms |
| --- | --- | --- |
| First undo, after a restart | 7.2 (3.0; 3.5) | 218 (52) |
| Second undo | 7.1 (3.2; 3.2) | 242 (88) |
| A node is killed in the commit | 9.1 (4.1; 4.3) | 139 (50) |

The p99 rose only in the commit, to 300 to 420 ms in its first second, so the window of cutover commands was cut from 12 to 3. The load took 1,145 s instead of 821, with one node that lost 27% of its cores.

## Third series: the full size

**Questions, written before the run.** On the same 40 machines, how do 0.4.0 and the changed build compare at peak traffic, with a zone killed in the commit, at twice the peak, and with
a tenth of the nodes at half speed? Where does the time go now? Do leaders stay where they are? Five nodes cannot show a tail or the loss of a zone.

[The table](where-the-time-goes-0.5.0.md) has the answers.

## Fourth series: the release candidate at full size

**Questions, written before the run.** Since the third series, the fixes have changed the elections, the requests' deadlines and when workers use `SCHED_IDLE`, and one machine suggests that the undo became 13% slower.
How does the candidate compare with 0.4.0 on the same 40 machines, in the same five cases? Does a killed zone still stall writes for over 2 s (zone-stall)? How long do a restart of all nodes (full-2) and
`undo report --unchanged` (full-3) take, and does a cancelled purge return every message (full-6)? None of these showed on fewer machines.

[The table](where-the-time-goes-0.5.0.md#the-release-candidate) has the answers.
