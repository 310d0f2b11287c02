# Two fault runs outside CI report violations

Both ran on 70d3f0fd. `control`, `campaign --seed 7 --minutes 6` and all 322 cases of `bug-tests/run` gave their expected results there.

- **`upgrade` from 0.1.0, `--during committing`.** Two misfiled emails were moved out of Junk before a version 1 undo, and deleted after its revert. A version 3
  undo then returned them to INBOX. That is what rule 12 says. `ProtectedDeletion.mayReturn` wrongly let the version 1 cutover clear the
  return folder. The checker now follows rule 12, and on c4e748f3 that run passed from 0.1.0 and from 0.2.0.
- **`campaign --seed 11 --minutes 12`** broke `SERVICE_RESUMES` after `DAMAGED_LOG_TAIL_WITH_RESUME`. The damaged node had led shard 3, which stayed without a
  leader with all nodes up: "it has lost log entries, and no leader supplies them". It was later [reproduced and fixed](H11-uncommitted-entry-fences-majority.md).

`check_history.py` also failed IMP-2, ADM-6 and P4 when a follow-up notice took over its predecessor's flags, which is documented, and ADM-6
after a write to a notice that had just been replaced. It now follows those replacements. On a record of 24,549 deliveries, 8 faults and 13 undos,
the old checker reported all three and the new one nothing. It reported each of the 23 alterations of `alter_record.py`.

An independent tester (a model) reviewed both checkers. Two gaps in the check of mail left in Work are closed, and this relaxation remains:

- `check_history.py` requires a keyword on a replaced follow-up notice only if a later read shows that notice. The record lacks the time of the replacement.

Two more, in `ProtectedDeletion`, are closed, each with cases in `CheckerTest`:

- Since replay-4 it accepted the return of any mail with `\Seen` after a forwarded move. The record now says when a write certainly opened a message
  (`JUST_FETCHED_ALONE`), and such mail must stay deleted. That needs an earlier version 3 cutover in the round, as proof of the cluster's version.
- Since pending-5 it let a forwarded move set a return folder after any reverted undo. Only the last undo before the move counts now, if it is reverted or,
  by a [new rule](copies-around-a-revert.md), has put the message back into Junk.

On c4e748f3, each of the 13 seeded bugs failed its run. `recent-mailbox-skipped` now fails earlier, as `UNDO_COMPLETES_OR_ABORTS`, because the product
refuses a `--cancel-client` that matches no write. `damaged-body-served` was reported as `REPLICAS_AGREE` alone.

On f9bb4f96, `limits/small_email_flood_delays_light_user` (S3) failed in a run of all scripts beside two test suites, at a load near 80 on 32 cores: the light user's p99
was 289 ms, against a limit of 250. Its three earlier runs gave 99 to 131 ms.
