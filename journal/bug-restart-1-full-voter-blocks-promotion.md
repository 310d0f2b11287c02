# restart-1: a disk that fills while another voter is demoted stops the shard

**Found by** an independent tester (a model), in recovery. Release 0.2.0 has it too. **Open; no fix has been attempted.**

**Symptom.** One node is down for 15 s and is demoted. A second node's disk then falls below half of its reserve, a user flags an
email, and the first node returns. No delivery was accepted in the 120 s watched, although two nodes had space. `cluster resume` lists no
group, because the shard has a leader.

**Cause, from the code.** The leader logs an essential command, which the full voter refuses. The promotion of the returned node follows
that entry, and needs the full voter too. The fix of replication-6 covers only a disk that is low before the demotion.

**Proposed fix.** Let a full voter accept a bounded tail of the present term while a promotion is pending.

**Test.** `bug-tests/recovery/full_voter_blocks_promotion.py`, an expected failure.
