# A repair's range reached past a forced recovery (adopt-1)

**Found by** models that read the fix of [record-5](record-5-adopted-commit-cancels-later-writes.md). An independent tester (a model), area undo,
found the first case too (replay-8). That script, `adopted_scoped_filter_removes_later_mail.py`, passes now.

**How it showed.** A finished `discard;` repair for one domain was lost by the coordinator and a shard. Its repeat discarded mail that
was delivered after the recovery. `adopted_filter_repair_discards_later_mail.py` failed before the fix, passed with `--control`, and passes now.
The other cases were reproduced only by their tests in `ForcedRecoveryTest` and `RescanTest`, each of which fails without the fix.

| Cause | Fix | Test |
| --- | --- | --- |
| Only a repair that cancels clients ended at the gap | A rescan does too, and a filter with a scope, or with a time or a snapshot as `--until` | `lostFilterRepairDecidesLaterMailOnlyIfItReplacesTheActiveFilter`, `lostCommitChangesNoDeliveryAfterTheRecovery` |
| The range ended at the last lossy gap | It ends at the first since the commit began | `lostCommitEndsAtTheFirstOfTwoRecoveries` |
| The times of the gap and the commit come from two clocks | The comparison allows 1 s. A commit that arrives in a catch-up needs no clock. | `lostCommitAllowsForClockSkew`, `commitOfACatchUpEndsAtTheRecoveryDespiteAWrongClock` |
| A lost `--until filter:N` meant the repeated activation, which can be long after the gap | The filter's row stores the gap, which ends the range of cancelled clients | `cancellationUntilALostFilterEndsAtTheRecovery` |
| A snapshot that was adopted from another shard got the present position | It gets that of the gap | `cancellationUntilAnAdoptedSnapshotEndsAtTheRecovery` |

Ending every range at the gap was rejected. A recovered shard can go on filtering with the faulty version, and the repair should
decide those deliveries too. The cancelled clients therefore have their own end.

**Cost.** A commit that begins within 1 s after a lossy recovery also ends at it.

## A slow clock at the recovery

**How it showed.** If the coordinator and a shard both lost a commit, only the times related it to the gap. With the survivor's clock
10 minutes behind, the repeated commit cancelled a later `APPEND` (`slow_clock_extends_adopted_commit.py`).

**Options.** Taking the last lossy gap regardless of its time would end a commit that merely never reached the shard at an unrelated, earlier
recovery. Sending each shard's number of gaps with the commit is exact, but every shard would have to store all those numbers.

**Fix.** The number of the coordinator's recoveries orders the two without a clock. A commit and a filter carry that number, and a gap stores
the one of its catch-up. A gap with a higher number was caught up by a coordinator that may have lost the command, so the range ends there.
An adopted snapshot first used the number of its adoption, less one. After two recoveries of the coordinator, the first with a slow clock, it
therefore got the second gap's position. From feature level 5, a shard stores the number with each snapshot and reports it
(`ForcedRecoveryTest.adoptedSnapshotGetsTheFirstOfTwoRecoveriesDespiteASlowClock`, `CommandsTest.adoptedSnapshotKeepsTheRecoveryEpochOfItsCreation`). Earlier snapshots keep the estimate.

**Tests.** `ForcedRecoveryTest.adoptedCommitEndsAtTheFirstRecoveryAfterItsEpochDespiteASlowClock` and
`cancellationUntilAnAdoptedPointEndsAtTheRecoveryDespiteASlowClock`, and `CommandsTest.adoptedCommitKeepsTheRecoveryEpochOfItsStart`, failed
with the fix disabled. The script passes.
