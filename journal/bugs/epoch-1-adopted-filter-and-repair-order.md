# Adopted filters were not ordered against the open repair (epoch-1, epoch-2)

**Found by** an independent tester (a model), area recovery epochs.

**How it showed.** A lost `discard;` superseded a repair from after the coordinator's recovery, so the undo changed nothing (epoch-1).
A filter that was adopted below the active one did not end an earlier repair's range, so the undo discarded mail that it had kept (epoch-2).

**Cause.** An adopted filter superseded the repair exactly if it became active, and never lowered a superseding version.

**Fix.** An undo records the recovery count of its repair. Only a filter that follows the repair ends its range, and before the commit the lowest such version counts.
An undo can reach a shard before the adoption, so the shard includes its active filter in the range if that has a lower recovery count than the repair.

**Tests.** These failed without the fix: `CommandsTest.adoptedFilterSupersedesOnlyAnEarlierRepair` and `filterAdoptedBelowTheActiveOneEndsTheRangeOfAnEarlierRepair`,
and `ForcedRecoveryTest.repairReplacesAFilterFromBeforeTheRecoveryThatAwaitsItsAdoption`.
`adopted_filter_supersedes_later_repair.py` and `repair_replaces_later_adopted_filter.py` pass.
