# A compaction exhausted a low disk (storage-6)

**Found by** an independent tester (a model), in the area storage.

**How it showed.** With 272 MiB free, a purge started a compaction that took the disk below 256 MiB. Every command was then
refused, the compaction's next step too, and the shard never recovered.

**Cause.** `CompactionPolicy` allowed a quarter of all free space, whatever the limit for commands.

**Fix.** Before each step, a segment's remaining live bytes must also fit into half of the space above that limit.

**Cost.** Close to the limit, only segments with little live data are compacted.

**The same mistake** was in two more places. Only the leader's disk counted; now the space of a quorum does, from the
heartbeats. A single low follower may therefore still fall behind, as it does for mail. `SpaceReclaimer` ignored the reserve;
now a rewrite needs twice the family's size above that limit. `FullDiskTest.spareBytesAreThoseOfAQuorum` and
`ResourceLimitTest.erasureLeavesTheMinimumFreeSpace` failed with these changes disabled.

**Test.** `BodySegmentTest.compactionLeavesTheSpaceThatItsOwnStepsNeed`, which failed without the fix.
The tester's script now exits with 0.
