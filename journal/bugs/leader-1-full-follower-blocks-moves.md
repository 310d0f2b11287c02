# leader-1: a follower with a full disk kept moves between other nodes from ending

Found by an independent tester (a model). The [first cause](quorum-1-quorum-7-hand-overs.md) had been fixed, but the script still failed.

**Cause.** The old replica keeps its data until every member has the new configuration. A follower with a full disk accepts only the entries that a
commit needs from it, so it never received that one.

**Fix.** The leader also requires entries of such a follower while it lacks the configuration and at most 1,000 entries.

**Cost, and what remains.** Those entries use the follower's reserve, or up to 64 MiB of its preallocated log. If it is further behind, the membership changes,
but the old replica stays, and the shard counts as moving, until the full node gets space or is drained.

**Tests.** `LeaderProgressTest.followerWithoutDiskSpaceDoesNotBlockAMove`; `history/leader_full_follower_blocks_moves.py`.
