# Requests and replays beside a stage

**Found by** an independent tester (a model), from the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stage waited for a stopped shard. `undo commit --allow-unavailable`, as the runbook advises, cut all other mailboxes over, without a question or a revision. | Only a failed stage refused the rest. The review checks took every request in the state `committing` for a retry. | An unfinished stage refuses the rest, unless it already continues without stopped shards. Any request that widens the extent needs a review. | `StagedCommitsTest` |
| A replay failed for a mailbox: "undo 2 is not among the committed undos of the replay plan". | The plan was renewed only if it lacked the mailbox's last cutover. A stage of a known undo can follow the cutover of an unknown one. | Every cutover since the plan's creation is checked. | `ConcurrentUndoTest` |
| `undo report --mailbox` promised changes that no commit made. | A mailbox that was dormant in its stage has no Cutover, so it counted as not reached yet. | The finished extent counts as reached. | `ConcurrentUndoTest` |

Refusing the rest during every unfinished stage was rejected: a stage stays unfinished for as long as a shard is stopped.
