# upgrade-2, upgrade-7: the new command line reaches a node of an earlier release

**Found by** an independent tester (a model). A node of 0.3.0 ignored new options, so `message trace --subject` listed every subject and
`alias add` replaced an alias. As the coordinator's leader it also started a commit, which stopped halfway until the rise.

**Cause.** Only the upgraded nodes refuse what needs the new level, and the command line retries a refusal on the next node.

**Fix.** Clusters of 0.3.0 [upgrade by a full stop](../design/upgrade-by-full-stop.md). That alone leaves upgrade-2, because the new command
line can be run before the stop. So it asks for the feature level if the health check lacks the type parameter `level`, and refuses a level below 4.

Both kinds recurred between 0.4.0 and 0.5.0, by a comparison of the two API descriptions:

| Request to a node of 0.4.0 | Before | Now |
| --- | --- | --- |
| `undo commit`, `mailbox restore`, `backup init` | Accepted | The command line waits for the rise. An upgraded node also refuses a commit that it would pass to an old coordinator. |
| `alias list`, `undo release`, a later field | "there is no GET …", not retryable | Tried on the other nodes, then `unavailable` with the cause |
| A later query parameter | Ignored | Only `survey` is new, and it changes no answer. |

**Tests.** `MixedReleaseIT`, `UpgradeIT`, `CommandLineTest.routeThatANodeLacksIsRetried`, and the scripts `history/old_node_ignores_new_options` and
`history/commit_starts_during_upgrade`.

**Cost.** One more request for those three commands, and one for any command that reaches a node of 0.4.0 first.
