# A recovered coordinator adopts too little from the shards (record-1, -3, -4, -5)

**Found by** an independent tester (a model), area core. The README's known issues name those that are open.

| Id | How it shows | Cause | Script in `bug-tests/recovery` |
| --- | --- | --- | --- |
| record-1 | A shard that lost a verified commit too stays on the old timeline. If that undo was reverted, the revert stays `committing` | `GapService.readStatus` reports earlier commits with sequence 0, which `LostUndos.adoptCommit` keeps and a shard ignores | `adopted_commit_omits_recovered_shard` |
| record-3 | `undo report` shows a replaced repair's changes, or none | `LostUndos.adoptCommit` keeps the old summary | `adopted_undo_reports_replaced_repair` |
| record-4, loss | A purge that only the coordinator lost cannot be cancelled | Shards do not report operations, and `RepairValidator.checkOperation` needs the record | `recovered_coordinator_cannot_cancel_purge` |
| record-5, loss | An adopted `--cancel-client` commit cancels writes after the recovery | The repeated commit's range had no end; see [the rest of gaps-3](bug-gaps-1-3-4-5-6-7-side-effects-of-history-gaps.md) | `adopted_commit_cancels_later_writes` |
