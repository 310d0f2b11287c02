# H17: a disk that only reads slowly keeps its leaderships

**Found** by reasoning, when slow nodes were first detected ([slow-nodes.md](../design/slow-nodes.md)).

**Cause.** Nodes measured syncs, round trips and stalls, but no reads.

**Fix.** `ReadProbe` reads one block with direct I/O five times a second. Each heartbeat carries the shortest of those reads,
so a burst of compaction does not count, and the coordinator judges it like a sync.

**Limits.** A file system without direct I/O reports no delay. The probe reads one block, so it misses a disk that is slow
only elsewhere, or that serves the block from its own cache. A cap on operations shows only once requests queue behind it.

**Cost.** Five reads a second per node.

**Tests.** `SlowNodeDetectorTest.findsADiskThatOnlyReadsSlowly` failed with the signal disabled; `ReadProbeTest` covers the
measurement. `slow_reads_keep_leadership.py`, which delays each `pread64`, exited with 1 before the fix, and now with 0.
