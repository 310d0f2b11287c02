# Who does an undo's work

**Problem.** At [full size](where-the-time-goes-0.4.0.md), 12% to 55% of each phase was spent waiting for the last tenth of the nodes,
while the mean node had up to three idle cores. Every change of leader discarded that shard's replays on all three replicas.

## Why idle followers did not help

These causes were read from the code of 0.4.0. The full-size run had no counters that could apportion them.

| Phase | Cause |
| --- | --- |
| Replay | A node has only [seven peers](replica-sets.md), and a shard two followers. The other 32 nodes cannot help, so most of the idle cores were out of reach. |
| Replay | A follower helped only after its own shards, and then with at most three tasks per shard. |
| Replay | A declined or failed task barred the follower for ten times its round trip. On a starved leader, whose round trips are long, that is seconds; after the timeout of 1 s it is 10 s. |
| Replay | Only a leader's own finished task made it offer work again, and a starved leader finishes few. |
| Replay | A task stayed with a starved worker until it ended. A follower returned a mailbox after 500 ms of wall time, however little it had run. |
| Commit | Followers got only the mailboxes that they had replayed. |

## Decisions

[The architecture](../../docs/design/architecture.md#who-does-an-undos-work) describes the result.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a kept replay depends on | The repair, the rows' generation, the last gap and the feature level. A task carries the leader's last gap. | The term, which stood in for all of these. Dropping the level: a plan records where level 5 began, and one from before the rise has that wrong. |
| Progress that is not in the log | Each replica keeps its listing, finished mailboxes and totals. Kept replays are counted again, which replays nothing. | Logging it needs rows and a format. Passing it between leaders needs a wait, or totals that can be subtracted. Without a cache, as in a verification, each replica may therefore do a mailbox once. |
| Finding the replays | The leader asks at the start of each step and after a failure, and does not wait for the answers. | The leader's own record, which is lost with it |
| A stage after a change of leader | Its builder continues as a follower, from a view that has the previous part, and repeats a part that was lost. | Rebuilding the builder's state from the overlay. Letting followers open stages: each part would wait for them to learn the commit index. |
| Two attempts at one task | The first result counts whole, and the other is ignored. | Merging by mailbox needs totals per mailbox on the wire, and the slow leader would parse them. |
| When a busy node helps | When the leader's node needs a quarter longer. That passes a slow node's excess on to its peers' peers. Work that repeats another's needs an idle node. | A priority queue of offers on each follower: not needed with seven peers |
| Order on a node | Workers in proportion to each shard's remaining work, and at least one | Longest first would starve a concurrent one-mailbox undo. |
| Preparing cutovers at the barrier | Not built | See below. |

**Why no cutovers are prepared at the barrier.** The [first attempt](../patches/undo-speed-after-0.2.0.patch) dropped the replay, and lost
more on written mailboxes than it gained. Keeping both would avoid that. But a node that reaches the barrier now replays for its peers
until the phase ends, so little idle time is left, and the nodes that have it are not those that end the commit. A prepared part
would also fix the notice's time and the first open undo before the commit has decided them.

**Coordination.** A shard answers the coordinator's long poll as soon as its step ends, so the polling interval adds nothing. The
barrier is a few log round trips. An empty undo's steps took 38 to 54 ms in 0.3.0, and nothing was changed.

## Measurements

`WorkDistributionTest` counts work on three stepped replicas, with 120 mailboxes. "Without" is the same code with that one mechanism removed.

| Case | Without | With |
| --- | --- | --- |
| The leader changes between replay and commit | Mailboxes are replayed again. | None is. |
| The old leader is also lost | Others' replays are repeated too. | Only its own are. |
| The leader changes every 5 rounds of tasks | The replay has not ended after 5,000 rounds. | Replay, commit and verification end, also without a cache. |
| A stage of 300 changes, with a new leader every 7 to 9 rounds | Not ended after 5,000 rounds; without repeating a lost part, at 8 rounds only | Ends, with one replay |
| One replica's workers stall | Without repeated tasks, not ended | Both phases end. |

Four storage nodes ran on one core each of a shared machine with a load average near 100, and two busy processes shared the fourth
core. In two undos of 1.5 million verbs, the nodes that led shards ended each phase within 1 s of each other (phases of 5 to 48 s), and no
mailbox was wrong. The commit replayed little again: all nodes together replayed 1.58 and 1.54 million verbs. The machine was too
noisy to compare times with the earlier code.

Five 8-core machines had the full load per node and peak traffic. Each row is one undo. The two builds ran on different hosts, and the later has
other changes too, so only the spread between the first and the last node says much about this one.

| Build | Replay: first; last node, s | Commit: first; last node, s |
| --- | --- | --- |
| Before, first undo | 3.8; 4.7 | 3.2; 4.5 |
| Before, two later undos | 9.2; 10.9 and 7.9; 10.0 | 4.0; 5.8 and 3.3; 4.3 |
| After, first undo | 2.8; 3.0 | 2.8; 3.5 |
| After, a later undo with 4 to 11 shards per node | 2.8; 3.2 | 2.6; 3.2 |
| After, a node killed in the commit | 3.8; 4.1 | 3.6; 4.3, of the survivors |

## What went wrong first

- **Fixed limits for lateness.** In a fault campaign on saturated cores every task was late, and nodes that share cores repeated each
  other's work: a commit replayed 260,000 verbs of a window of 192,000, with one restart and three changes of leader per shard. The limit now follows the idle replica's own task time.
- **A follower's limit in wall time** made a starved follower discard short replays, and a timeout of 3 s took its queue for good.
- **An overtaken task can return its replay after the mailbox's cutover.** With the one lease that is exempt from the memory limit, that would block the next large mailbox, so the cache refuses it.
- **A follower must not keep an oversized replay.** Two nodes could each hold their exempt lease for a shard that the other leads.

## What remains

- A slow leader still applies its cutovers, and those of the shards that it follows. Only a hand-over moves the first.
- An [earlier attempt](../patches/undo-speed-after-0.2.0.patch) at sharing the commit doubled the client p99 of a node with half its cores, by feeding it faster. The window of cutover commands has to prevent that.
- A commit begins with up to one task per worker for its first shard, whose parts then wait for the log. Fewer might spare conflicts; that was not measured.
- A large mailbox whose leader changes before its stage opens is replayed by the new leader too.
- Each stage of a staged commit replays its mailboxes again.
