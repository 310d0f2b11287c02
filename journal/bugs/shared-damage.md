# Repeated `DAMAGED_BODIES` faults destroy every copy of a body, and its shard stops

**Found** by `campaign --minutes 0 --faults DAMAGED_BODIES` on de778689, which violated `SERVICE_RESUMES`. Three faults hit the
three nodes within 26 s. Shards 0, 1, 2, 4, 6 and 7 stopped, and in each, all three logs say `cannot repair` of the same offset.
Seeds 3012 and 3106 in `patches/undo-speed-after-0.2.0.patch` had shown the same.

| Cause | Since | Now |
| --- | --- | --- |
| The harness took a healthy status for the end of the fault. The status [ignores unread damage](W18-unread-damage.md), so the harness left the fault model of one damaged disk. | The fault's first version | The fault lasts until the node's scrub has completed a pass from the first row. |
| The scrub waited 3 s after each damaged value, although a repair takes milliseconds. A shard with 30 damaged values needed over 100 s. | The same in 0.3.0 | It waits 200 ms, and doubles that up to 3 s while the same value fails. |
| A value that no peer supplies takes its replica out of service, so one lost body stops its shard. | The same in 0.3.0 | [Fixed later](shared-damage-placeholder.md): the leader logs a placeholder, and the shard serves on. |

The manual promised that all other mail stays available. That holds only for a mismatch of the end-to-end digest, whose stored
bytes pass their checksum. It was corrected to describe both cases. `bug-tests/recovery/body_damaged_on_all_replicas_stops_shard.py` showed the
stop on both releases, and is now the test of the placeholder.

**Why the stop stayed at first.** A failed repair does not prove that no copy exists: a peer may be down or slow, and the log may hold the value.
Compaction, checkpoints, downloads and the comparison of replicas read the value too. Serving without it needs a logged command
that declares it lost, which is a change of the format and of the recovery.

**The status.** It is healthy while a value is repaired, which starts as soon as the value is read. A node that finds its own copy
damaged while it answers a peer's `ReadSegmentValue` only logs that, and repairs it when its own scrub or a client arrives.

**What failed.** The first replacement gave the scrub the usual 2 minutes. The unchanged product missed them in the second fault,
in one shard of nine, while it was still repairing. The time grows with the number of segments, and the manual promises no deadline
for a pass, so the limit is 2 minutes plus 3 s per corruption. The cluster must still be healthy within 2 minutes.
`scrub age seconds` cannot end the wait: a pass that resumes after a restart may have read the first rows before the damage.

**Tests.** `ScrubberTest.scrubFindsTheNextDamagedValueOneSliceAfterARepair` fails with the fixed delay.

No complete round of this fault alone has passed with the replacement. Both runs had four cores of a machine with a load of 115 to 225.

| Scrub | Result |
| --- | --- |
| Unchanged | Three faults passed in 135 s, 310 s and 531 s. The run was stopped in the fourth. |
| Faster | Six faults passed in 54 s to 195 s, and no repair failed. Then a replay without a fault exceeded 2 minutes at 124,000 of 204,000 verbs, which violated `UNDO_COMPLETES_OR_ABORTS`. The final checks of 122,138 emails found nothing else. |

That replay was progressing, with slow nodes and 16 leadership transfers, as in H3. The wait contributes: the workload runs
meanwhile, so each fault and each full undo is larger than the last.
