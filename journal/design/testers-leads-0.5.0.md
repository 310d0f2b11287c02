# Leads and gaps in the checks, during the work on 0.5.0

[The last section](#after-the-third-round-of-fixes) is current. Most leads of the earlier ones have been fixed or dismissed, and journal/bugs names those.

Eleven independent testers (models) reported these besides their finds. A lead was read in the code, unless it says "seen". None has a script.

## Fixes that no independent tester has tried

The fixes of the finds leader-1 to -3, rules-1 to -4, store-1 to -5, relay-1 to -4, damage-1 to -4 and followup-1 to -6, and those of tools-1, tools-2, tools-6,
client-2, guard-2 and record-1. Nor has one tried the fixes of the three regressions that CI found: in storage-7, replay-family and damage-5. Of the 42 finds in fixes, many were regressions, and several of those lost mail. Expect more of them here.

## Tests that changed, or were never seen to fail

| Test | Concern |
| --- | --- |
| Model example "cancelled import of own mail, listed" | It keeps less than in 0.4.0, on purpose (rewind-2). |
| `check_cancellation` | It allows an intruder's altered upload in Junk if a client fetched it. |
| The invariants' exemption for revoked imports | It was widened after seed 60 failed. A second reader (a model) found it **wider than rule 13**: one revoked import exempts its whole family, which could hide the loss of a client's upload. It now exempts only the revoked messages, and 175,500 histories showed no loss. Seeds 12648 and 13297 break invariant 9, which has no such exemption: a move by `COPY` leaves a further copy in Trash or Junk. |
| `UndoPropertyTest` | It does not bound a mailbox's horizon inside an undo's span. At seed -14 the horizon was 0 and the span began at 25, which is not explained. |
| `LargeUndoIT` | It still repeats a refused write up to 15 times, as in 0.4.0. Earlier it allowed none. |
| Four scripts of the retention budget | They do not check that a window shrank. |
| `CostlyScriptTest`, two tests of `FilterSchedulerTest`, and the Java tests of horizon-1 to -7, followup-1 to -5 and relay-2 | Not seen to fail without their fixes. The bugs' scripts were. |
| Fault campaigns | None has passed since the changes to leadership. `DROP_LARGE_PACKETS`, `DROP_OUTBOUND_CONNECTIONS` and `OVERLOAD` have never run. |

## Undo and retention

[catch-up-and-open-undos](../bugs/catch-up-and-open-undos.md) settles five leads. The sixth, that `MessageCommands.permitsDeletion` admits a forwarded `\Deleted` on a message that is already marked under that UID, is
intended: the message has that flag already, and from the same UID.

## Backup and export

The leads on the store are in [witness-8](../bugs/witness-8-damaged-log-batch.md).

- Blocks of an unfinished checkpoint are never deleted, so repeated failures can fill the store.
- A user who keeps setting `\Deleted` can fail an export.
- `backup restore --mailbox` cannot write a folder whose encoded name exceeds 255 bytes.
- The status tells the operator to import each Maildir of kept data, which includes `.discarded` and `.removed`.

## Filters

- Seen: three kinds of `body` test on an 8 MB HTML email in TIS-620 exceed a limit of level 5, so the email goes to INBOX. 0.4.0 filed it.
- Seen: in `:regex`, `a{,2}` is literal text and `a)` is refused with "internal error". Dovecot accepts both.
- A cached result is applied with the first attempt's time, but a replay uses the delivery's time for `duplicate :seconds`.
- At 2 million tracked ids, the verb records ids that `trackIds` omits, so a replay may discard mail as a duplicate.
- Two mailboxes with large emails can hold both threads of a 4-core node's filter pool.

## Replication and protocols

The first six have been fixed: see [runbook2-2](../bugs/runbook2-2-local-cluster-loses-seeds.md), [the learners](../bugs/H10-two-restarts-and-long-stop.md), [the chunk](../bugs/lost-values-of-uploads-and-compactions.md),
[the clock](../bugs/snapshot-1-resumed-process.md) and [the two loops](../bugs/membership-loops.md).

- Seen: a local cluster that began with one node did not serve after `remove-node storage1`, `cluster down` and `cluster up`.
- With two learners and a cut link between the two voters, `VoterReplacement` could choose another learner on each voter.
- A lost chunk of an unpublished upload gets no placeholder if a resumed upload publishes it.
- After a restart with the clock set back, `RecordedTimes` takes a peer's higher time as proof of a revert.
- Two front-ends with one name raise the topology's epoch at each heartbeat.
- `cluster drain-node` waits for ever if another operator ends the drain with `add-node`.
- `RENAME` can give a name a lower UIDVALIDITY, and `VANISHED (EARLIER)` can span UIDs that never existed. Neither was changed: the value still differs from the name's earlier one, and no client holds such a UID.
- No recorded run has had rescans, TLS or a lossy recovery under load.

## After the speed work

Four more testers (models) and a reviewer tried the changes up to 7be292e7. The lists above are older: several of their leads have since been fixed, and journal/bugs names those.

**Not tried by any tester:** the fixes of pace-1, pace-2, swift-1 and witness-2 to -7; rescans, incident detection, the console and the smaller answers; body repair on three nodes; the upgrade fixes store-6, vault-6 and vault-9;
`SCHED_IDLE`; zones and the commit's hand-overs; segment eviction on a full disk; a preview across a rolling upgrade; overlapping undos under leader changes.

**No random fault campaign has passed.** All ran on saturated cores, and most were ended before their checks. CI's `suite`, `control` and `upgrade` pass. Untraced: five violations of `AVAILABLE_DURING_UNDO` on one mailbox at the
start of a replay without a fault (`campaign --seed 52`), and two undos that missed their 2 minutes while three replicas replayed one long mailbox (seeds 11 and 51). `DROP_OUTBOUND_CONNECTIONS` has never run.

- `ReplayPropertyTest` now runs only with the family trie. `MemoizedFamiliesTest` compares the replay without one.
- `check_undo_invariants.py --retention-seconds` accepts any refusal for reclaimed history, without checking that it had expired.
- `MemoizedFamilies.listFolderUsers` scans every memoized family for each folder verb.
- If a stage's first part is discarded, its retry gets no first-pass write budget (`PartBuilder`).
- With many storage nodes, one front-end's polls can miss every restored replica during the 1 s start delay.
- The search of the backup misses a body that compaction has moved since the last checkpoint.
- The check before a folder's `DELETE` examines only one page of recent mail.
- `UID FETCH` and `UID SEARCH` of `N:*` can return the view's last message as well as an unannounced one.
- Seen once: cancelling an import together with an intruder's `MOVE` left an email in Trash that a later import had confirmed.
- Seen at full size, in 0.4.0 too: replicas restart (16 and 26 times), and a few checkpoints fail to be written.
- Two `undo/paged_copy_*` scripts got `NO [INUSE]` on a loaded machine, and were not run again.

## After the third round of fixes

Ten more testers (models) and a second reader tried the changes from 742b6c1e1 on. Many of their finds were regressions of those fixes.

**Not tried by any tester:** the fixes of voter-1, -2, election-1, -2, restart-3, verdict-1 and the timeline finds. That of timeline-3 refuses writes to a returned folder's earlier UIDs for ever. Only read, or only exercised by runs
with other aims: the elections' new probe, census-1, census-2, `SCHED_IDLE`, the ballast file, slow clocks, lost upload chunks, kept account changes and the skip of oversized mailboxes.

| Recorded run | Result |
| --- | --- |
| `campaign --seed 9106 --faults DROP_OUTBOUND_CONNECTIONS,SLOW_NODE,DAMAGED_REPLAY_SEGMENTS`; `overlap --seed 9103`; `record_history.py --seed 9102` with membership changes; `record_combined_load.py --seed 9107` with TLS and disk faults | Passed, at 742b6c1e1 |
| `campaign --seed 9101 --storage-nodes 5 --partial-commits`, twice | 101 and 6 violations of P6, and no other ([census-2](../bugs/census-2-completion-has-its-own-deadline.md)). Not repeated after that fix. |
| `record_history.py --seed 9105 --retention-seconds 25` | Three reports of RUL-11. `check_history.py` lacks the exception for follow-up notices older than the window. |
| `record_combined_load.py --seed 9104`, with a forced recovery | Twelve reports: adopt-1, since fixed, and no late forwards after a lossy gap, which the checker does not model. |
| `overlap --seed 9301 --rounds 3`, at e8c277da6 | Two rounds passed; a timeout ended the third before its check. |
| 208 of the 819 cases in `tests/bug-tests`, at 7abeb0a6d and 9edbe8cdc | No regression. `drained_leader_hands_over_to_backlog` was interrupted. None of `delivery/` or `limits/` ran. |

Checks that are due:

- The full size: `SCHED_IDLE` now needs the node alone in its CPU cgroup, which the scripts of the last run do not arrange.
- The CPU time of a delivery against 0.3.0 is unmeasured. An attempt used `bench serve mix`, which 0.3.0 lacks.
- The open bugs marked † in the README have no script.

Leads:

- Seen: confirmed imports can return to the wrong folder after renames.
- Seen: shown phishing that was deleted, restored, deleted again and then discarded returns to INBOX, not Junk.
- Seen: `mailbox restore` can omit an empty deleted folder, and its paging is quadratic (81 s for 140,000 messages on a loaded machine).
- Seen: a new cluster's first `APPEND`s got `BYE` three times at a load near 200.
- A rescan drops a second milter's `X-Spam-*` fields. Redis maps are outside the rescore's digest.
- Cancelling a hijacker deactivates a script that the user has since saved. ManageSieve answers `NO` to an internal failure whose outcome is unknown.
- The refusal of the second of two forwards that 0.4.0 queued may return deleted mail after an undo.
- Seen: without a scan record, a late forward's subject was unfolded into a line of 1,758 bytes. Such a forward may also lose upstream `Authentication-Results` and ARC fields.
- sender-1's script probably does not exercise its fix, because rspamd 3.4 caches maps outside the script's directory.
- A forwarded deletion can hash 64 emails on the apply thread.

## At the release

Nine more testers (models) and a second reader tried the changes from 8675a44b1 on. [The release's checks](release-checks-0.5.0.md) replace the due checks above, and most of the leads above have been fixed or dismissed.

**Only read, or not tried by any tester:** the pending snapshots and the omission report of fence-1's fix, the fixes of final-1, ledger-6, ledger-7 and batch-1, late forwards' header fields, mail that 0.4.0 queued, ManageSieve's `BYE`,
and `conflicting-term` on a full disk or under 0.4.0. Not seen to fail without their fixes: the Java tests of fence-1, fence-2, importer-1 and batch-3, and some of those of the confirmed imports and the backup's log.

Leads:

- `backup restore --mailbox` cannot write a folder name over 255 bytes, a user who keeps setting `\Deleted` can fail an export, and blocks of an unfinished checkpoint are never deleted.
- `mailbox restore` pages in quadratic time.
- Seen: in three long random histories of cancelled imports, an upload ended in Junk without flags, or lost `\Seen`.
- Seen: if an intruder expunged one copy of an imported email and the owner the other, cancelling the intruder and the first of two imports returns neither. UND-12 can be read either way.
- Since ledger-7's fix, `EXISTS` can precede the logged claim that a client was told of repaired mail, so a front-end's crash could lose that record.
- A degraded commit that is paused, or that a returned shard cannot repeat, can hold later undos on that shard.
- `--to filter:N --cancel-client` may miss writes while N is pending on a stopped shard.
- Seen: a node that was marked slow won an election.
- Seen once: `PUTSCRIPT` through a front-end of 0.4.0 got `BYE (TRYLATER)`.
- In the `body` scenario, the clients' p99 before the undo was about twice that of 0.4.0.
