# zone-stall: writes waited 2.5 s after a zone was killed in a commit

**Found** in [the full-size run](../design/where-the-time-goes-0.5.0.md) of fc21ce9a. Ten of 40 storage nodes were killed within about 1 s of the commit's start. For about half a second, the slowest 1% of the
requests that started took over 1.4 s, and the slowest write 2.5 s. One command was refused and four connections closed. No mailbox was wrong. Release 0.4.0 had a slowest write of 1.05 s in
the same test, and closed none. Each is one run.

**Reproduced** with 8 storage nodes in 4 zones, 96 shards and 40,000 mailboxes, on 8 cores of a shared machine with load averages of 100 to 200. Two nodes were killed at 20% of the second undo's commit,
under 600 IMAP commands and 150 deliveries per second. A temporary patch logged each step of the elections.

**A wrong guess:** that a new leader first applies a long backlog of cutovers. No successor had more than 30 unapplied entries, even on a node that had one core.

**Cause: split votes.** The second voter campaigns 100 to 200 ms after the first, with a pre-vote that it already has. In a commit, the first one's vote request took about as long. Both then retried after random delays of
the same order, and split again up to three times. That the full-size run had this cause is inferred; it logged no elections.

**Fix.** A probe says whether its sender is about to campaign, and only the grant for such a probe counts. The receiver defers its own campaign by an election timeout, once, unless it is ready too and precedes the sender.

| Build, in alternating runs | Elections with several campaigns | Last shard served after, s | Slowest write, s | Refused; closed |
| --- | --- | --- | --- | --- |
| Before | 9 of 24; 9 of 18; 5 of 25 | 2.9; 2.8; 2.6 | 2.6; 3.1; 2.4 | 26; 7 |
| First attempt, which counted every grant: one run | 4 of 17 | 2.1 | 2.6 | 3; 2 |
| After, with the change below | 5 of 25; 0 of 20; 0 of 24 | 1.5; 1.2; 1.7 | 1.7; 1.7; 2.4 | 3; 2 |

The first attempt failed because a probe from before the leader's loss could return a grant without having announced anything. A split is still possible if a vote request takes over 200 ms.
All refusals after the fix were in the last run, which had no split, and in which a commit without a fault also had writes of 3 s. At full size, 3d2dfec82 then had a slowest write of 1.44 s with a killed zone, and refused nothing (one run).

## Hand-overs in the commit

The same logs showed 102 hand-overs of 96 shards in one commit without a fault, and up to four of one shard. Each paused its shard for 0.2 to 1 s.

- A hand-over that ended after its timeout of 2.5 s counted as an election, so the shard moved back. It also counted as failed, so the shard moved again. Neither happens now.
- Erratic rates made most nodes look late in turn. A commit now moves a sixth of the shards at most, or 8.

**Cost.** If the announced candidate cannot win, a failover takes 500 ms longer. A voter whose rank has just come needs one more round trip. Early moves can use up a commit's limit.

**Tests.** `CampaignTest.voterDefersItsCampaignOnceForAReadyCandidate` uses a method that the fix added, so it was not seen to fail. `LeaderBalancerTest.slowHandOversMoveEachShardOfACommitOnce`
and `commitWithErraticRatesMovesASixthOfTheShardsAtMost` failed with 8 moves of one shard, and 313 in all.

## The clients' p99 in a commit (open)

The full-size run also had a p99 of 231 ms against 114. In the runs above, reads were as slow as writes, which points to CPU contention and not to a queue behind cutovers.
[A patch](../patches/undo-follower-apply-priority.patch) lets followers apply their recent cutovers at nice 7. It is not merged, because its median lies within the range without it.
These are four alternating runs of `bench/undo-scenario standard --scale 0.4 --warmup-seconds 45` on an idle machine.

| Build | p99, ms | Undo, s |
| --- | --- | --- |
| 3adefa886 | 170; 150; 90; 208 | 3.74; 3.07; 2.67; 3.59 |
| With the patch | 121; 137; 111; 122 | 3.33; 3.36; 3.42; 3.65 |
