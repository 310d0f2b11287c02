# Waiting commands were paced as if they computed (protocols-1, protocols-7)

**Found by** an independent tester (a model), area clients. Both are regressions from the fix of limits-12; 0.2.0 has neither.

**How it showed.** 100 users who repeated `FETCH 1 BODY[1]` got 702 answers per second, against 12,817 on 0.2.0, with idle
processors. Five concurrent searches of one mailbox with 8,192 messages did not end in 30 s.

**Cause.** A time slice was wall time since the command began. It included the wait for the shard and for a search permit, and
`SlicePacer` charged that against three quarters of the processors.

**Fix.** `TimeSlice` leaves out each wait of a session thread: for a shard, a permit, the client's input and its reading.

**Test.** `TimeSliceTest` failed without the exclusion. `limits/shard_wait_counts_as_processor_time` (7,967 per second, the same
as the unpaced `BODY[]`) and `limits/concurrent_searches_throttle_each_other` exit with 0.
