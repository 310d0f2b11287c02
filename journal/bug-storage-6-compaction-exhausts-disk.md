# A compaction exhausted a low disk (storage-6)

**Found by** an independent tester (a model), in the area storage.

**How it showed.** With 272 MiB free, a purge started a compaction that took the disk below 256 MiB. Every command was then
refused, the compaction's next step too, and the shard never recovered.

**Cause.** `CompactionPolicy` allowed a quarter of all free space, whatever the limit for commands.

**Fix.** Before each step, a segment's remaining live bytes must also fit into half of the space above that limit.

**Cost.** Close to the limit, only segments with little live data are compacted.

**What remains.** Only the leader's disk counts, and `SpaceReclaimer` still ignores the reserve.

**Test.** `BodySegmentTest.compactionLeavesTheSpaceThatItsOwnStepsNeed`, which failed without the fix.
The tester's script now exits with 0.
