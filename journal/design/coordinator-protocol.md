# How the coordinator drives shards and places replicas

## Required state instead of events

The initial design has the coordinator log each undo transition and each shard log its own progress. It leaves open how
the two stay in step when either leader changes.

- *Log each shard's acknowledgement in the coordinator.* That is 3,200 entries per step at 400 nodes, and it still needs
  idempotent requests for the acknowledgements that are lost. Rejected without a measurement.
- *Repeat the whole required state until the shard reports it done* (chosen). The coordinator logs one entry per step. A
  new leader asks every shard again, which is one round trip for those that have finished.

Filters, snapshots and operations use the same runner. The cost is that `messages_removed` of a purge undercounts if the
coordinator's leader changes in the middle of it, and that live progress figures restart from the shards' answers.

I first sent the commit's directive ahead of any filter set during a commit, fearing that a delayed directive could repair
deliveries which the newer filter had judged. It was unnecessary: a shard bounds the repair by filter version when it
replays, not by position when it commits. The code was removed.

`UndoSimulationTest` checks the protocol with the real components. One run crashed a leader before and after each of 55
logged steps, and 1,000 seeds (from 1000) had 13,041 random crashes; neither found a violation. Three deliberate bugs were
each caught: treating one shard as done without waiting (seed 1), ignoring idempotency keys (seed 1), and not ending the
repair's range at a later `filter set` (seed 16). The simulation has no IMAP verbs, no staged cutover and no real Raft.

## Departures from the initial design

- `cluster status` asks every node directly instead of reading the coordinator's heartbeats. It needs no quorum, and
  shows a killed storage node at once.
- `healthy` also requires the coordinator's own replicas, because a rolling restart waits on it.
- Clock skew is the part of the offset that network delay cannot explain, not offset plus round trip. The wider bound
  would move `--since` by the scheduling delay of a busy node even when all clocks agree. The price is that a skew
  below one round trip is not compensated.
- An undo that aborts does not wait for every shard to release its history before the next one opens: a directive of a
  later undo replaces it. Otherwise one dead shard would block the operator twice.

## Placement

The topology holds the required replicas of each group and the departing ones. Each group's leader moves its own
membership, and the coordinator only notices the result in a heartbeat, so no move depends on one coordinator leader.

A leader with an outdated topology could move its group back onto a replica that is about to be deleted. Membership
changes and deletions therefore need a confirmation from the coordinator that is under 3 s old. This is reasoned and run
in `PlacementIT`, not model-checked.

Leaders are balanced by a breadth-first search for a chain of shards from a node with too many to one with too few,
because two such nodes rarely share a shard in a large cluster.
