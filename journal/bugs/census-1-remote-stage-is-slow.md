# census-1: a staged cutover is seven times slower after a change of leader

**Found** by an independent tester (a model). It is a regression of the unreleased continuation of stages by their earlier leader.

**How it shows.** A commit changes 524,288 messages of one mailbox, and the shard's leader is stopped for 0.7 s once the stage is open. The commit ends
212 s later (186 s in a second run), against P7's 2 minutes, and takes 31 s without the fault. With 65,536 messages it takes 22 s, against 8 s when the new leader starts the stage again.
`tests/bug-tests/history/census_leader_change_slows_staged_cutover.py` shows it.

**Cause.** `StepDriver.onOutcome` asks the earlier leader for each further part, also for those that only fold the overlay. `FollowerWorker.continueStage`
answers once that follower has applied the previous part. An idle follower learns the commit index from the library's heartbeat, every 312 ms, and a busy one applies every 200 ms.

**Fix.** The leader folds a published stage itself. A follower that is asked for a part takes the request's index as committed, if it has stored an entry of the request's term there.

In a Raft-only loop, a follower applied each 200 KB entry after about 45 ms instead of 300. The script passed once, with 102 s at a load average near 150.

**Rejected.** An extra heartbeat of the library announces only what the leader knows the follower to have, which is late for a deferred follower.

**Tests.** `WorkDistributionTest.earlierLeaderNeedsNoHeartbeatAndDoesNotFoldItsStage`, and the script for the Raft layer's part.
