# Open limits of recovery: L6, W9, W4, W10, H2, H10, H11 and H17

**Found** as documented limits of release 0.2.0. None is fixed, except where stated. The scripts are in `bug-tests/recovery`.

| Id | Why it is open | Script |
| --- | --- | --- |
| H10 | A disk that was restored has exactly the files of one that stopped earlier. So a restarted replica must hear from each voter that may hold what it forgot, or risk the loss that L4 shows. | `fence_stops_live_majority.py` |
| H2 | Unread damage on one replica and the loss of a second leave one usable replica of three, which is no quorum. The damaged one is fenced once it discards its data, as in H10. Only finding damage sooner narrows it. | None; it is H10's wait with another trigger |
| H11 | After a failed sync the file's content is unknown, and a retry can report success for lost pages. Only reading the log again is safe, which a process restart does. Reopening it inside the process was not attempted. | `failed_log_sync_needs_restart.py` |
| H17 | The slow-node detector measures syncs, round trips and stalls, but no reads. A read probe was not attempted. | None. Delaying the leader's `pread64` calls with strace did not slow most fetches, so that attempt never met its trigger. |
