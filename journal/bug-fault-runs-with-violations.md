# Two fault runs outside CI report violations

Both ran on 70d3f0fd, and neither has been repeated. `control`, `campaign --seed 7 --minutes 6` and all 322 cases of `bug-tests/run` gave their expected results there.

- **`upgrade` from 0.1.0, `--during committing`.** Two misfiled emails were moved out of Junk before a version 1 undo, and deleted after its revert. A version 3
  undo then returned them to INBOX. That is what rule 12 says. By reading, `ProtectedDeletion.mayReturn` wrongly lets the version 1 cutover clear the
  return folder. [strict-return-checker.patch](strict-return-checker.patch) has a correction that has not run on a cluster.
- **`campaign --seed 11 --minutes 12`** broke `SERVICE_RESUMES` after `DAMAGED_LOG_TAIL_WITH_RESUME`. The damaged node had led shard 3, which stayed without a
  leader with all nodes up: "it has lost log entries, and no leader supplies them". It was later [reproduced and fixed](bug-H11-uncommitted-entry-fences-majority.md).

`check_history.py` also fails IMP-2, ADM-6 and P4 when a follow-up notice takes over its predecessor's flags, which is documented. A copy that
exempts those notices passed a record of 62,914 deliveries, 21 faults and 35 undos.
