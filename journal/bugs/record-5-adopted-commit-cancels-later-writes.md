# An adopted commit cancelled later writes (record-5)

**Found by** an independent tester (a model), area core.

**How it showed.** Mail that was appended after the recovery left its folder.

**Cause.** The repeated `--cancel-client` range had no end.

**Fix.** That of [the rest of gaps-3](gaps-1-3-4-5-6-7-side-effects-of-history-gaps.md): the shard ends the range at its gap.
[adopt-1](adopt-1-ranges-reach-past-a-recovery.md) extends it to the other ranges.

**Test.** `adopted_commit_cancels_later_writes.py` failed at 70d3f0fd and passes now.
