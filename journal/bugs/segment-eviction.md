# Evicted replay segments were not rebuilt (segment-eviction)

**Found by** reading the code after two full-size runs ([full-size-0.4.0.md](../design/full-size-0.4.0.md)).

**How it showed.** After a restart on nearly full disks, a tenth of the history had no segment until the next start, and took 22% of one node's worker samples.
No metric said so.

**Cause.** A replica's limit was three times its share of the free space beyond 2 GiB. So a short dip lowered it by three times the dip, although deleting segments
frees space. `SegmentPlanner.evictedPosition` never fell.

**Fix.** The node's limit is seven eighths of what is free or in segments beyond 2 GiB, which a deletion does not change. Only a replica above an equal
share evicts, and only the excess. After ten updates with room it rebuilds. An eviction is logged, and metrics count the verbs without a segment, before and in a replay.

**Afterwards.** On five nodes with 4 GB free and 5.6 GB of segments, a first undo read 0.08% of its verbs from the rows. After a restart, three nodes lacked 6 to 25% of some
shards' verbs, and rebuilt them for over two minutes. That fits an eviction, which was not yet logged; what took the space is unknown. Segments have since shrunk by a fifth.

**Cost.** A rebuild takes 0.3 to 0.6 cores at a low priority. Segments leave less space free: an eighth instead of a quarter.

**Tests.** `ReplaySegmentsTest.evictsTheOldestSegmentsAndRebuildsThemOnceThereIsRoom`, `ReplaySegmentUpdaterTest`.
