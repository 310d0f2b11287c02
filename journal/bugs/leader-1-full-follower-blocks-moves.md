# leader-1: a follower with a full disk kept moves between other nodes from ending

Found by an independent tester (a model). The [first cause](quorum-1-quorum-7-hand-overs.md) had been fixed, but the script still failed.

**Cause.** The old replica keeps its data until every member has the new configuration. A follower with a full disk accepts only the entries that a
commit needs from it, so it never received that one.

**Fix.** The leader also requires entries of such a follower while it lacks the configuration and at most 1,000 entries.

**Cost, and what remains.** Those entries use the follower's reserve, or up to 64 MiB of its preallocated log. If it is further behind, the membership changes,
but the old replica stays, and the shard counts as moving, until the full node gets space or is drained.

The script's `drain` case still fails, although no shard moves any more. Three shards can leave the drained node only for the full one, and the planner
refuses that destination. Its `add-node` case passed alone; beside two other clusters on four cores its moves ended too, but 4 mailboxes then refused mail.

**Tests.** `LeaderProgressTest.followerWithoutDiskSpaceDoesNotBlockAMove`; `history/leader_full_follower_blocks_moves.py`.
