# A leader change ended the pause of an adopted commit (adopt-4)

**Found by** a model that followed the lead that several adopted commits with a pause were untested.

**How it showed.** The first of two adopted commits was paused, and ran on after a restart of the coordinator. It also lost the operator's `--skip`.

**Cause.** Each new leader repeats the catch-up. That took any stopped commit which a shard had finished for the coordinator's outdated state.

**Fix.** A pause records the number of the coordinator's recoveries, and only one from before the last recovery ends. A repeated adoption keeps the skips.

**Tests.** `CommandsTest.repeatedAdoptionKeepsSkipsAndEndsOnlyAPauseFromBeforeTheRecovery` and `leader_change_resumes_adopted_commit.py` failed without
the fix, and pass. The script's first commit is a rescan, so it also shows that an adopted rescan repairs the shard that lost it.
