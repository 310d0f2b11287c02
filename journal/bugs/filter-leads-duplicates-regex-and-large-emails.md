# Five leads about filters

**Found by** independent testers (models), as [leads](../design/testers-leads-0.5.0.md).

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| A retry was a duplicate although its id's `:seconds` had passed, and a replay disagreed | A kept result had the window of its run. | The window ends at the attempt that logs the result, so the state machine's check has the filters run again. | `UserFilterLimitTest.retryWithAnotherSignature…` |
| At 2 million tracked ids, a replay could discard as a duplicate what delivery had kept | The verb listed ids that were not stored, and a replay knows no limit. | The verb has `is_tracking_disabled` and no ids, and a replay tracks none for it. | `RepeatedDeliveryTest.verbRecordsNoIdThatTheMailboxsLimitOmits`, `UserFilterLimitTest.replayTracksNoIdOfAMailboxAtItsLimit` |
| Two mailboxes with large emails held a small node's filter pool | The allowance of 8 steps per byte is 8 s for 50 MB. | Emails above 2 MiB have a pool of their own. | `FilterSchedulerTest.largeEmailsLeaveTheFilterPoolToSmallOnes` |
| `a{,2}` was literal text, and `a)` an "internal error" | RE2's syntax differs from glibc's. | An upload with the first is refused, as for `\<`. Both messages say what to write. Translating it would change stored scripts' verdicts in a replay. | `DecodingVersionTest` |
| Three `body` transforms of 8 MB of HTML in TIS-620 exceeded a limit | The fix of meter-1 to -5 had already raised it. | None. With `:contains` or `:matches`, 16 MiB of such text pass and 20 MiB do not; with `:regex`, 8 and 12 MiB. | |

**Cost.** With over 8 cores, half as many emails above 2 MiB are filtered at a time.
