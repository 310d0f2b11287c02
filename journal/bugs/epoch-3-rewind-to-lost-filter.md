# A rewind to a lost filter omitted the writes before its repeat (epoch-3)

**Found by** an independent tester (a model), area recovery epochs.

**How it showed.** `--to filter:1 --cancel-client` did not restore an email that was expunged between a shard's recovery and the filter's adoption.

**Cause.** `--to` and `--since` used the position of the repeated activation. A version that is adopted below the active one is never repeated, so all three options used the next version's.

**Fix.** A directive's filter point carries the version's acceptance time and recovery count. The shard resolves it to the first gap between that acceptance and the activation.
The stored gap position was rejected for `--to`: a filter that is set during a catch-up has one too, although it was never lost.

**epoch-5, fixed in 0.4.0.** Unless the coordinator was recovered too, only the times order a filter and a gap. In `slow_clock_moves_rewind_to_lost_filter.py`, the survivor's clock
is 10 minutes behind during the recovery, so the gap seems to precede the filter. The undo is committed and restores one of two expunged emails, although the clock is right by then.
With no client write after the filter's repeat, the undo aborts because nothing matches. The control passes.
A shard's recovery now needs a coordinator's leader, so the command asks it for its highest filter version, and the gap stores that.
Taking the version when the coordinator first hears of the gap was rejected: if the coordinator fails for an hour after the recovery, and a waiting
`filter set` precedes the first heartbeat, an undo to that filter would cancel an hour too much, with right clocks.
The times still decide after a resume, and if the survivor restarts between its election and its gap.

**Not covered,** by reading: `filter test` has no directive, so for a version that the shard never activated it uses the next one's acceptance.

**Tests.** `ForcedRecoveryTest.adoptedFilterPointResolvesToTheRecovery` (all five cases) and `CommandsTest.directiveCarriesTheAcceptanceOfEachFilterPoint` failed without the fix.
`rewind_to_adopted_filter_omits_later_writes.py` passes.

`ForcedRecoveryTest.filterVersionOrdersAFilterAndARecoveryWithASlowClock` covers epoch-5. Its script needs five nodes, so that the coordinator
can resume while the shard cannot, and a majority of slow clocks.

## The rest of epoch-5: a resume

A resume often has no coordinator to ask. In `slow_clock_at_resume_moves_rewind_to_filter.py` the gap took the time of the shard's last entry, which precedes the filter.

**Fix.** A gap whose own entry is over a second older than the shard's time has no usable time. From feature level 5, it follows every filter up to the one that is
active at its catch-up. If the coordinator runs at the gap, the catch-up comes within a second, as an ordinary activation does, so passing the version with the command was not built.

**Cost.** With such a clock, a filter that is really set between the gap and the catch-up starts its undo at the gap, which is too early.

**No fix exists for a smaller error.** The shard's hosts stop at time 0, and meet no coordinator before 30. In one execution the filter is set at 10, and they resume at 20 with
clocks that are 15 behind. In another they resume at 5 with right clocks, and the filter is set at 10. All files and messages are equal, and the undo must cancel a write just after the resume
only in the first. The README lists it under wrong clocks.

**Test.** `HistoryGapTest.gapWithAClockThatIsBehindFollowsTheFiltersUpToItsCatchUp`.
