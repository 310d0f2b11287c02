# Checks of release 0.4.0

## Bug tests, imaptest, soak test and seeded bugs

These runs were of de778689 unless stated, on 12 shared cores of a machine whose load average was mostly 100 to 260. To save CPU time,
the bug tests' nodes had a class-data archive and, except in `limits/`, mostly only the C1 compiler.

### Bug tests

Of 511 cases, 490 passed at the first attempt, and all 12 expected failures failed. Eight cases that were added later, and the
rewritten `stopped_shard_blocks_undo`, ran on the source of an hour later: 5 passed, and 4 were expected failures. The other nine:

| Case | Cause | Evidence or change |
| --- | --- | --- |
| `history/body_fetch_fails_during_cutover` | **Regression** | [Below](#replay-of-emails-with-many-copies) |
| `recovery/old_coordinator_leader_disables_number_skip` | It waited for feature level 3. | Three scripts now wait for level 4. It passes. |
| `undo/inspect_shows_deleted_mailbox_as_restored` | A scoped undo now has only its mailboxes' shards, and `undo inspect` refuses the others. | Both mailboxes share a shard. It passes. |
| `delivery/postfix_bounces_mail_for_restored_mailbox` | It copied the guide's example `socketmap` port. | It substitutes its cluster's port, and passes. |
| `recovery/second_recovery_reuses_filter_version` | It waited for the wrong replica to yield, and fails so on 0.3.0 too. | It waits for the replica with fewer recoveries, and passes. |
| `limits/small_email_flood_delays_light_user` | Overload: p99 of 1,376 ms, and of 375 ms beside a build, against a limit of 250 ms | Alternately on mostly idle cores: 200, 155 and 159 ms, against 147, 118 and 82 ms for 0.3.0. **The margin has shrunk.** |
| `recovery/two_restored_disks_lose_mail_silently.block-level` | Probably overload: no service within 45 s | It took 183 s at a load of 258. Three more runs passed, in 15 to 16 s. |
| `history/recovered_shard_keeps_paused_commit`, `history/deleted_mailbox_escapes_retention_budget` | Probably overload: `UNAVAILABLE` during the set-up | The load was 250 and 232. Each passed its one further run. |

The node logs of the last three failures were not kept. `storage/repaired_value_invalidates_checkpoint` globbed the directory in which
a checkpoint is staged and then renamed; the scripts now list only `checkpoints/`.

### Replay of emails with many copies

The script cancels the move of 262,144 copies of one email, and flags 200 of them every 10 ms during the commit. Its replay exceeded
300 s. The first guess was overload, but a second run showed one worker busy in `Family.listKeptUnlike`. Each record visits the whole
family several times, and `FamilyTable.markTouched` makes a stage ship the pages of all its members again. One run per cell, with C2:

| Mailbox | Phase | 0.3.0 | Before the change | With single passes in place of binary searches |
| --- | --- | --- | --- | --- |
| 1 email, 262,144 copies | Replay | 1.4 s | 148 s | 34 s |
| The same | Commit under the writes | 139 s | Over 300 s | Not measured |
| 4,096 emails, 64 copies each | Commit under the writes | 67 s | Not measured | 436 s |
| 32,768 emails, no copies | Commit under the writes | 7.2 s | Not measured | 9.0 s |

The rest is the known issue `replay-family`. Its fix is to keep the rules' counts incrementally and to mark only the messages whose result has
changed, which was too large for the last hour before a release.

With one email, the script passed without its trigger: the commit never reached the stage, so no write was refused. It now has
4,096 emails and requires a refused write. In its run 45 writes were refused, and none of 2,751 reads failed. With 32,768 emails and
no copies, no write was refused.

### imaptest

The [manual](../../docs/reference/protocols.md#conformance) has the results: no error in 558 scripted commands on each front-end and in
433,028 under stress. The 45 undos replayed 83,497 verbs and made 509 changes. A proxy alternated the connections between the front-ends. W13, the differing MODSEQs that one earlier run had
shown, did not recur and has left the known issues. Its cause was never found.

### Soak test

Four cycles in 23 minutes; the [manual](../../docs/design/testing.md#soak-test) has the maxima. The undos replayed 217,127 to 222,822
verbs, and 210,217 messages were verified. Threads stayed at 254 or fewer. From the tenth minute on, storage1 had 808 to 853 descriptors, without
a trend. The maximum over the nodes rose in each period (819, 853, 895), and the run is too short to rule out slow growth.

### Seeded bugs

Three patches were refreshed: `body-repair-not-written`, `damaged-replay-segment-skipped` and `discard-without-proof`. Each of the 13 ran once.

| Patch | Violations of the promise in the manual's table |
| --- | --- |
| `reply-before-fsync` | 12 |
| `stale-read` | 2 |
| `verb-applied-twice` | 1,412 |
| `cutover-lost` | 1,912,202 |
| `follower-conflict-dropped` | 205,354 |
| `stale-part-applied` | 17 |
| `stale-stage-published` | 22 |
| `edited-test-ignored` | 41,756 |
| `recent-mailbox-skipped` | 1: the replay found no write of the cancelled client |
| `damaged-replay-segment-skipped` | 8,253 |
| `damaged-body-served` | 9 |
| `discard-without-proof` | 3. Without the patch, 13 such faults and 5 undos gave none. |
| `body-repair-not-written` | 3, but **the run violates `SERVICE_RESUMES` without the patch too**. |

In that unpatched run, `DAMAGED_BODIES` hit storage2, storage3 and storage1 within 26 s. The scrub repairs one body per shard every 3 s, and
storage2's log shows it still repairing when the other two were damaged. Then no peer could supply some bodies, and six shards stopped. The fault
should wait for a complete pass of the scrub; it was not changed. With the patch, `storage/repaired_value_invalidates_checkpoint`
times out waiting for the repair, and without it that script passes in 31 s.

Of the three patches for `overlap`, only `backup-complete-before-upload` ran again, after a refresh, on 35028012. **That run missed it**:
23 faults, 19 backups and 4 restores gave no violation. The cause was not examined.

### Bug tests after the change

On 35028012, `undo/`, `races/` and two cases of `history/` are 101 cases: 97 passed, and 3 were expected failures. In
`history/paused_cutover_ends_forwarding_early`, the connection closed during a `STORE` on one of 65,536 copies of a guarded email. That fits
the known issue `guard-2` on busy cores, but the node logs were not kept. Two more runs passed.

## Review of the changed tests

A model that wrote none of them read every change to an existing test. Three scripts had become weaker, and were repaired:
`body_fetch_fails_during_cutover` had lost its original workload (now the expected failure `one-family`) and passed without a finished commit;
`inspect_shows_deleted_mailbox_as_restored` had lost the other shard; `stopped_shard_blocks_undo` did not check its abort.

## CI on an overloaded machine

One run of `.ci/run` shared its 24 cores with a load average of 170. `RecoveryFenceTest` exceeded its 3 minutes, and the fault `suite` violated
`SERVICE_RESUMES` after a power loss of all nodes: the JVMs took 20 s to start, and leaders on all three nodes kept stepping down. Nothing was changed for those two.
`LargeUndoIT` also failed, and that was [a bug](../bugs/stage-never-catches-up.md).
