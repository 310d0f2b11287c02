# A filter below the active version was not adopted (adopt-3)

**Found by** a model that followed the lead that a catch-up sends only the active filter.

**How it showed.** After a `filter set` on the recovered coordinator, `--to filter:1` named no activation. If the first shard to report had
skipped a version, a revert restored the wrong filter.

**Cause.** Shards reported, and the coordinator adopted, only versions above the active one. Sending only the active filter to a shard is
harmless by itself: a shard decides no mail with a version that it lacks, and resolves that version to the next one.

**Fix.** The catch-up names the known versions, and the coordinator inserts the others in order.

**Tests.** `CommandsTest.revertRestoresAFilterThatOnlyTheSecondShardReports`, `ForcedRecoveryTest.unknownFilterBelowTheActiveOneIsReported` and
`lost_filter_below_active_one_is_not_listed.py` failed without the fix, and pass.
