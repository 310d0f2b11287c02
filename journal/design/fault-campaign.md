# Checking the promises under faults

## Problem

The product's own tests were written by those who wrote it, mostly in one process. The promises are about what real
clients see while real processes fail. The checker was written from the promises and the manual, and landed before its
author read any product source.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to judge writes without a reply | One writer per mailbox, which abandons an email after such a write. An email's states are then the prefixes of one list. | A general linearizability search: exponential in the open writes, and it cannot name the broken promise. |
| How to tell timelines apart | Each filter adds its number as a keyword. | Two alternating filters alone: a timeline two undos old looks current. |
| Partitions | A network namespace per node, with nftables. | A TCP proxy: it acknowledges packets itself, so it hides retransmission backoff. |
| Power loss on one machine | ext4 on a loop device, shut down without a flush. It also gives the full disk. | SIGKILL keeps the page cache and cannot find a missing sync; tmpfs has no sync at all. |
| Landing a fault in a short phase | Choose the target and copy its disk first, start the phase, then inject. The state that is counted is the one read just before. | `undo pause`: no cutover is in flight then. It is used only where faults come from outside the runner. |

## Bugs found

None lost data or gave a wrong answer. Each left a replica, a shard or an undo stuck, or slow.

| # | Fault | Symptom | Cause and fix |
| --- | --- | --- | --- |
| 1 | Full disk during `committing` | The undo waited for an operator. | A refused hold on a mailbox's writes counted as that mailbox's failure. A code review found it at the same time; 4cfcaf9 retries the hold. |
| 2 | A 12 s one-way partition, on a busy machine | A replica never caught up. | While a learner is promoted, the library runs two replicators for it. Each checkpoint offer ended the other, which closed the files being copied, three times a second. A leader now makes one offer per node. |
| 3 | Emptied or old disk, or `add-node`, with a leader change during the download | The same, in three of seven runs. | The library's copier removes from a map that it iterates, once it has kept a file that the next checkpoint lacks, and so threw on every later attempt. After any failure it also spent 2 s on each remaining file. `CheckpointDownload` replaces it. |
| 4 | A damaged `__raft_snapshot_meta` | The replica failed to start every 10 s. | That file has no checksum. It is now compared with the manifest, and the replica is rebuilt from a peer. |
| 5 | A full disk that stayed full | The shards that the node led refused all mail, although two replicas had space. | The leader now hands over. It was found by a mistake in the runner (below), and the runner now requires service while one node is still faulty. |
| 6 | A restart at peak load | Shards paused for up to 14.4 s, seconds after the node was back. | It was handed its leaderships while still applying its log from the last checkpoint. Lag now includes unapplied entries, and such a replica campaigns last. |
| 7 | A full disk, then a partition of another node | Two shards stopped until the partition ended. | The store's error surfaced late, and the rebuilt replica was fenced again, waiting for the node that was cut off. A replica whose log stayed open and complete now keeps its lifted fence. |

For bug 2, the reader ids in the errors rose by three a second, which showed that the leader kept starting over. Several
guesses about heartbeats and stale timers were wrong; the library's log at INFO showed the second peer id, `host:port:1`.
Bug 2 has no unit test: it needs a transfer that outlasts a promotion.

Bug 6, as the longest gap of any shard between a killed node's restart and the next trial:

| | Trials | Median | Worst |
| --- | --- | --- | --- |
| Before | 15 | 3.5 s | 14.4 s |
| After | 20 | 0.9 s | 2.1 s |

What remains is a hand-over to a node whose processors are still busy with its other replicas and with compiling. Waiting
until all of a node's replicas are current shortens it (`raft-round-cost.md`).

## Mistakes in the runner

- A power loss brought back the file that had filled a disk, because its deletion was not synced.
- With 32 senders that each waited for their delivery, one failed shard soon blocked them all. The suite then missed the
  seeded stale read in one of two runs. Deliveries now start in an open loop, and the suite has a second such partition.
  It still finds that bug by only a few reads, since the deposed leader answers for under a second.
- After a stuck undo the run ended without checking the record, so the missing sync showed only as that.
- The first run on separate machines was void: the script that restarted nodes took a dead process for a live one.
- In the first failover trial, the probe ran out of ports and measured itself (2.0 s).

## Counts

Faults in checked rounds, or up to a violation. Rounds that were cut short to move to a newer build are not counted.

| Product | Faults | Undos | Runs that got stuck |
| --- | --- | --- | --- |
| 83a014e | 371 | 174 | 5: bugs 1, 3 (three times) and 4 |
| 78ccb55 | 40, and 37 on separate machines | 20, and 30 | 0 |
| With fixes 2 and 3 | 197 | 97 | 2: bug 4, and the runner's mistake that showed bug 5 |
| f26e773, with fix 4; mostly disk faults | 253 | 124 | 0 |
| With fix 5 | 216 | 109 | 1: bug 7 |
| With fix 6 | 46 | 24 | 0 |

With all seven fixes there were 376 faults and 180 undos at f283b94, and at d2390c1 391 faults and 194 undos on one machine
and 86 faults and 60 undos on six.

One run at d2390c1 still got stuck. A table file of one shard, shared with its checkpoint, was damaged on one node. The
node restarted twice and was reported healthy, and noticed the damage 42 s later, 160 ms after a second node lost power.
The damaged replica must not vote without its data, so the shard rightly waited for the second node, which the runner
keeps off until service resumes. That round's record was not checked. The check was left as it is. A replica's files are
now verified right after its start; the last section has the repeat of that seed.

## A second reading of the checker

It was made by someone who had written neither the product nor the checker. These checks could not fail, or not always:

| Hole | Now |
| --- | --- |
| Any IMAP `NO` or `BAD` counted as a retryable refusal, so a server that rejected every write passed. | Only `NO [UNAVAILABLE]` does. |
| A read that timed out or got `BYE` on an open session was retried without a record, so P6 never saw it. | It counts if the session had answered during that undo. |
| Each email of a listing was judged alone. A code review found a `FETCH` that could show the new timeline and then the old one, which would have passed. | `ResponseOrderChecker` |
| An outage of 2 minutes ended the run with its record unchecked. | The fault is removed, and the mailboxes are read and checked. |
| `undo verify` could pass on no mailboxes, and a missing libfaketime made a clock fault a no-op. | Both are errors. |

Folder verbs and purges fit the prefix model by belonging to one email: a folder is created for a single message, and a
cancelled write is skipped from the cancelling undo's generation on. No second model was needed.

Followers replay for a leader only while it has a backlog. Making one with verbs would take minutes per round, so the
mailboxes are chosen by hash to share a shard, and the filter has body keys that cost a pass each. A counter in the product
tells the runner when a follower is working. Waiting for it has a cost: 12 of 47 faults that were meant for a commit came
after its end, and only 6 hit a follower that had accepted cutovers in it.

### Bug 8: followers starved their leader

With 400 body keys, the first suite run left a replay at 406 of 634 mailboxes after 2 minutes. One follower task held the
rest of the queue and ran into the leader's 5 s timeout. The other follower then took the same mailboxes at once, so the
leader's workers got a few per timeout. The first guess was that the filter was simply too slow for a busy machine, and
the keys were cut to 40, which passed. That was wrong: thread dumps of another run showed that the whole replay needed
only about 20 s of CPU time. A follower now waits ten times as long as its failed task took. The suite then passed with 400
keys in every filter; one filter in four still has them. A task that has timed out still runs to its end on the follower.

### Starved workers

Seed 803 on four nodes failed `UNDO_COMPLETES_OR_ABORTS` before 531fea4: an undo took about 135 s, at a load average of
about 150 on 32 cores and with elections that no fault had caused. It ended by itself, and its record was right. The suite
failed the same way on that machine. The workers' nice value then went from 15 to 7, and the commit's budget from wall time
to CPU time. The unchanged seed and the suite passed at 531fea4, at a load average of 100 to 160.

### Seed 713 again

At 531fea4, with the earlier workload, the seed passed: 26 faults and 12 undos. That is weak evidence, since a seed does
not fix which file is damaged, and this time none of the three was a table file. A run of only damaged files (11) and power
losses (16) passed too. The window is shorter, not closed: a second node can still fail before the scrub has read the damage.

## Seeded bugs

These runs were of 531fea4; the patches have since been [rebased](#release-020). Each run is `fault-tests/run suite`, and the last `campaign --minutes 1 --faults CUT_LINK`.
The counts are messages in listings, not incidents.

| Patch | Violations |
| --- | --- |
| [reply-before-fsync](../patches/seeded-bugs/reply-before-fsync.patch) | 14 `ACKNOWLEDGED_VERB_SURVIVES`, 7 `DELIVERED_EXACTLY_ONCE`, 164 `FOLDER_VERB_SURVIVES`, and eight other checks |
| [stale-read](../patches/seeded-bugs/stale-read.patch) | 6 `READS_ARE_NEVER_STALE`, and three other checks |
| [verb-applied-twice](../patches/seeded-bugs/verb-applied-twice.patch) | 638 `VERB_APPLIES_ONCE`, 577 `IDENTITY_IS_STABLE`, 1 `SERVICE_RESUMES` |
| [cutover-lost](../patches/seeded-bugs/cutover-lost.patch) | 379,768 `TIMELINE_NEVER_REGRESSES`, 7,057 `ONE_NOTICE_PER_UNDO`, and five other checks |
| [follower-conflict-dropped](../patches/seeded-bugs/follower-conflict-dropped.patch) | 10,146 `TIMELINE_NEVER_REGRESSES`, 598 `SHOWN_MESSAGE_SURVIVES`, and three other checks |

## 531fea4 on separate machines

The run was made later with the same harness and scripts, by the author of the undo scheduler, with a new random fault
plan: 26 faults, 24 committed undos and no violation. Followers replayed 14,049 mailboxes and prepared 7,375 cutovers.

## Closing the list of unchecked promises

A third author, again working from the manual alone, extended the workload.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to judge a client's cache | Record it as a listing, so that the existing model judges it. | Comparing it with fresh reads before and after: a flag that is set and cleared between them makes a right cache look wrong. |
| How to see a lost `IDLE` notification | The client leaves `IDLE` only after a change is reported, and compares with a second connection while it is silent. | Leaving `IDLE` on a timer: each `DONE` would hide the loss. |
| Undos that do not cover all mail | A timeline maps each email to a set of filters, which has several only if the delivery overlaps a boundary of a repair. | Stopping the senders around each boundary, which is where the races are. |
| Where those undos go in the suite | A second round. | The first round, as tried first: its slow filter then met about twice the mail, which leaves less margin to the timeout, and the later faults got other random draws. |

### Bug 9: a retried admin request applied twice

This is the first wrong answer that the checker has found, in the first run with `SETTING_SURVIVES`. A password change went
to a node that was cut off, and its retry with the same idempotency key succeeded on another. Two later changes succeeded
too. When the partition healed, 14 s after the first attempt, the current password was rejected. In another mailbox a
removed quota came back. The first attempts had reached their shards late. Since e419d5b a shard remembers the keys.

### Wrong expectations in the new checks

- After a revert, purged messages appeared in Junk. That is rule 2: a client was shown them while the purge was cancelled.
  The model now allows it.
- Twice, a `QRESYNC` cache had old flags on a message that a cutover removed during that `SELECT`. Such a message gets no
  `FETCH`, and its `VANISHED` is held back. The client now sends `NOOP`, and takes only `VANISHED` from the reply.

### A reading of the second author's changes

| Change | Effect | Now |
| --- | --- | --- |
| A failed read started at its session's last reply. | P6 missed a `NO` on a session that had been unused since before the undo. | Only a broken connection is backdated. |
| A fault could wait for a follower until the commit had ended. | The suite's power loss of all nodes came after its commit, in the one run before this change. | It waits for a third of the commit, unless its target is the follower. |
| Passwords became `SSHA256` hashes instead of `PLAIN`. | No check changed. | Costly hashes are listed as unchecked. |

The other changes are as strict or stricter.

## 20751fa on one machine

Two suites and four campaigns passed, with 167 faults and 85 undos.

The first run of seed 1002 ended after 16 faults with `SERVICE_RESUMES`: a frozen node shut down in order, without an
error. In that second, the shell that had started the run in the background exited. A script without Mailrewind showed
that the kernel then sends SIGHUP to a stopped process, and not to a running one. The run's record was right, and the seed
then passed with 28 faults.

Both suites took about 10 min 40 s, on eight cores that were mostly shared with a campaign and partly with a soak test. The
slow replay took 95 s and 83 s of its 2 minutes. Half an hour before the first, the same harness took 4 min 9 s. The cause
of the difference was not found, except for 88 s by which the wall clock jumped during the second. In `.ci/run` on 20 shared
cores, the same code took 4 min 27 s, so it was not the product.

On six separate machines, 20751fa passed 26 faults and 10 undos.

## Release 0.2.0

A fourth author, who wrote none of the product, extended the harness from the manual. The product's source was read to
see which paths the workload reaches, and to seed bugs.

| The harness missed | Because | Now |
| --- | --- | --- |
| Differential evaluation | Every filter added another keyword to all mail, so no verdict could be kept. | A sixth of the mail is unmarked. The senders are a fifth faster, so marked mail is as frequent as before. |
| Staged cutovers | No mailbox was sure to have over 2,048 changes. | One has 4,000 emails and a constant writer. |
| Dormant mailboxes | Nearly all had mail before the first undo. | 600 get their first email one after another. |
| Repair in place, and damaged replay segments | Files were damaged only on stopped nodes, one at a time. | `DAMAGED_BODIES` and `DAMAGED_REPLAY_SEGMENTS` |
| Misfiled mail that is lost after any single `\Seen` | The model accepted that as opening. | Clients record body fetches, and the model applies rule 6 with 100 ms of tolerance. |
| An upgrade during a replay or a commit | The model had only version 2 of the rules. | Each undo records its version. |

The seeded `edited-test-ignored` passed at first. The edited test followed the inserted rules, so the comparison of the
scripts treated it as inserted too. It now precedes them. `verb-applied-twice` passed `suite` in its one run; a round of
kills, freezes and flapping finds it. Those two ran on f5abd313, and the other eleven on cdeca32a. All apply to 7b21a996.

`suite` took 247 s and 208 s with the additions, and about 4 minutes before, each on another 8-core virtual machine.

| Product | Runs | Result |
| --- | --- | --- |
| 21e70c4e, earlier workload | `suite`, `control`, `upgrade`, 2 campaigns | No violation |
| cdeca32a | `suite`, 3 upgrades, 3 campaigns | No violation |
| f5abd313 | 6 campaigns, 132 faults | No violation |
| 7b21a996 | Upgrades with seeds 1 to 6; campaigns 2048 to 2051 and 2062 to 2070; `observe` 2076 | Bugs 10 and 11 |

Seeds 2064 and 2068 had 4 and 5 storage nodes. Four seeds had a subset of the faults:

| Seed | `--faults` |
| --- | --- |
| 2050 | `CONCURRENT_FAULTS,READ_ERRORS,HUNG_DISK,SLOW_DISK,DAMAGE_WITH_DEMOTION` |
| 2051 | `CLOCK_SKEW,LARGE_CLOCK_SKEW,SLOW_NODE,FULL_DISK` |
| 2069 | `POWER_LOSS,CLUSTER_POWER_LOSS,OLD_DISK,EMPTY_DISK,CORRUPT_FILE,DAMAGED_BODIES` |
| 2070 | `KILL,FREEZE,SPLIT,DAMAGED_REPLAY_SEGMENTS,CONCURRENT_FAULTS` |

### Bug 10: a rebuild kept too much of a file

In seeds 2062 and 2065, a node had read errors 15 s and 12 s after a peer had lost its disk. One of its replicas downloaded
a checkpoint, and then failed every start on a missing table file, although every checksum matched.

A rebuild reuses each old file that starts with the peer's file of that name, which suits body segments. The explanation
that fits the logs and the files' times is that the peer still held the checkpoint that it had copied from this node. The
node's own RocksDB `MANIFEST` then starts with the peer's, and goes on to name later table files. A longer file is now
replaced by a copy of its prefix; truncating it would also shorten its other hard links.

Each failed start also leaves a directory of hard links, until the process restarts.

### Bug 11: a replica out of service could not repair a body

In seed 2069, bodies were damaged on one node, a segment file on a second 12 s later, and the third lost power 7 s after
that. An undo met a damaged body on the first, which took that replica out of service. Its request for a proof made the
second find its own damage. That the shard stops here is documented, and the scrub had not had time: it repairs one value
per replica every 3 s.

The shard stayed stopped when the third node returned, because that one was behind. Both others tried to repair their
values every 3 s, but a replica that is out of service listed no peers to ask. It now asks the replicas that it last knew.

With both fixes, seeds 2062, 2065 and 2069 passed 2, 3 and 3 rounds, which include the rounds that had failed.

## The three violations of the candidate for 0.2.0 (7b21a996)

No checked record has a lost, repeated, stale or otherwise wrong answer, and no log has a checksum mismatch between
replicas or a halted replica. All three violations are of `SERVICE_RESUMES`:

| Runs | Defect | Fixed in |
| --- | --- | --- |
| 2 | A replica that is rebuilt from a peer, which has just been rebuilt from it, never opens. Its shard serves on two replicas. | `e99fdd35` |
| 1 | Two replicas have damaged bodies while the third is down. The shard stays stopped after the third returns, so that round's record could not be checked. | `d23da8c6` |

With both fixes, those three seeds passed 90 faults and 40 undos. The other runs were not repeated. A seed does not fix the
timing, so the main evidence for each fix is a unit test that fails without it.

## An unexplained pause during the work on 0.3.0

One run of `campaign --seed 7 --minutes 1 --faults FORCED_RECOVERY,DAMAGED_LOG_TAIL_WITH_RESUME` logged nothing for 68 s after its
twelfth fault, a damaged log tail, and was then ended by an outer timeout. The nodes' logs were not kept. A second run passed its 13
faults, none of which took over 23 s. That does not explain the first.

## Release 0.4.0

A fifth author, a model that wrote none of the product, listed the promises of the brief and the manual, and extended the harness.

| Promise | Source | Under faults |
| --- | --- | --- |
| P1 to P7, and the other rows of `reliability.md` | Brief, `reliability.md` | `campaign`, as before |
| An undo is invisible until its commit, can be revised, stays in its scope, can be reverted and verifies | `undo.md` | `campaign`, as before |
| A stage changes its mailboxes and no others, and they use its filter at once | `undo.md` | New: `--partial-commits`, `overlap` |
| An abort keeps the stages, and those can be reverted | `undo.md` | New: `overlap`. No run of `--partial-commits` drew it. |
| With `--allow-unavailable` the running shards are repaired, and the others when they return | `undo.md` | New: `--partial-commits` |
| A mailbox gets both of two overlapping repairs, in either order; any recent undo can be reverted | `undo.md` | New: `overlap` |
| Two undos cannot judge the same deliveries; `--skip`; `undo pause` | `undo.md` | No; pauses only in `observe` |
| A user's script runs after the site filter, and a replay uses the script of that time | `user-filters.md` | New: `overlap` |
| `--user-filter` repairs the mail and activates its script | `outgoing-mail.md` | New: `overlap` |
| A failed script files into INBOX; ManageSieve; `vacation` and `reject` | `user-filters.md` | No |
| A forward is sent, and repeated only after a lost answer | `outgoing-mail.md` | `campaign`, as before |
| The relay's refusals; an undo withdraws unsent mail and lists sent mail | `outgoing-mail.md` | No |
| The backup has what was acknowledged before `backup create`; `--at` restores an instant; any number of nodes can restore it; instants after a gap are complete | `cluster-backup.md` | New: `--backup`, `overlap` |
| A restore finishes a running commit | `design/backup.md` | The checks allow for it, but the runs do not record whether a copy had one. |
| A slow store delays no mail; a restore raises UIDVALIDITY and sends no queued mail; erasure | `cluster-backup.md` | No |
| `mailbox restore` is exact, survives faults and adds nothing twice; purges, deletions and clients can be cancelled | `deleted-mail.md` | `campaign`, as before |
| A cancelled import or restore; helpdesk tokens | `deleted-mail.md` | No |

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to judge overlapping undos | Each repair sets its own keyword, and each keyword is checked as a register. | The generations of `campaign`: they need one order of all commits. |
| How to judge a restored cluster | Its reads get the interval of `backup create`, and the existing checkers judge them. | Stopping the clients first, which hides the races. |
| When the backup must have a write | If it was acknowledged before `backup create` began, as the command's help says. | Before it returned: mail keeps arriving while the command exits. |
| How to lose the cluster | Hard links to the store's objects, the runs first. One round then gives many recovery points. | Destroying the cluster, which gives one. |

| Product | Command | Faults | Undos | Result |
| --- | --- | --- | --- | --- |
| de778689 | `campaign --seed 22 --storage-nodes 5` | 14 | 3 | A [rewind took 68 s](../bugs/scope-check-of-an-undo.md), and then [H3](../bugs/H3-undo-on-overloaded-machine.md). The record was right. |
| de778689 | `campaign --seed 4001` | 17 | 3 | H3, with 1,252 of 1,253 mailboxes done. The record was right. That revert deleted a mailbox, so the runner also reported that it could not read it. |
| de778689 | `overlap --seed 4101` | | | The runner failed in its first restore. Not counted. |
| de778689 | `overlap --seed 4102 --rounds 2` | 14 | 256 | Passed, with 6 restores |
| bec8fed5, with the scope's fix | `overlap --seed 4103 --rounds 2`, with 11 kinds of crash, partition and lost disk | 22 | 295 | Passed, with 6 restores |
| The same | `campaign --seed 4201`, with the options below, 200 background mailboxes and 2,500 emails in the large one | 13 | 5 | P6, below. The record was right; the runner then skipped the restores, which it no longer does. |
| 57f12a61, with that fix | The same with `--seed 4202`, and 9 kinds of crash, partition and lost disk | 15 | 5 | Passed, with 3 restores |
| The same | `overlap --seed 4104 --rounds 1 --storage-nodes 5` | 9 | 194 | Passed, with 3 restores |
| The same | `campaign --seed 4314 --faults KILL,POWER_LOSS`, with those options, 100 background mailboxes and no large one | 6 | 5 | Passed, with 3 restores. The seed was chosen for its three undos with stopped shards. |
| The same | `campaign --seed 22 --storage-nodes 5`, mostly alone on the cores | 14 | 5 | Passed, and the rewind took 0.8 s. The lower load helped too, so this does not show that H3 is gone. |
| The same | `suite` and `control` | 17 and 9 | 10 | Passed |

Those options are `--storage-nodes 5 --partial-commits --backup`.

Running three clusters on 8 cores was a mistake: it cost two campaigns their last undos, and showed only H3 again.

### P6 in seed 4201

An `overlap` run and a bug test shared the cores, and leaders changed without a fault. All 25 slow writes were deliveries, and all were acknowledged. The record
has no sizes, so the cause is inferred: an upload may go on for 1.4 s, and the command that stores the email then has its own 2 s. The slowest took 3,404 ms.
Ending that command at 2 s would turn a late 250 into a closed connection with an unknown outcome, so it is listed as `upload-time` instead.
A script has since shown that the inference was half wrong: later chunks and a delivery's storing command may take 60 s, and one got 250 after 16 s.

### The second check of release 0.4.0

A sixth author, a model that wrote none of the product, compared the list above with the brief, the README, `reliability.md` and the guides on
undos, backups, users' filters, outgoing mail and deleted mail. The list lacks these:

| Promise | Source | Under faults |
| --- | --- | --- |
| Replay is several times faster than live traffic, and a cutover of 40 nodes stalls no client | Brief | No; `performance.md` measures it without faults. |
| A commit that was reviewed is the one that runs; `undo report` equals the notice | `undo.md` | Only the revision |
| A late forward is sent if the present script would send it | `design/user-filters.md` | No: `FORWARDED_ONCE` requires only the mail that every timeline forwards. |
| No node writes to an unmarked store; `backup init`; `backup verify` | `cluster-backup.md` | No |
| Rescans and rescores | `rescan.md` | No |

Two gaps are now closed. `overlap` cancels forwards that a hijacker stores over ManageSieve, and each round restores an instant inside a commit.
A restored cluster's `finished_at` shows which commits it completed.

| Seeded bug | Seed | Violations |
| --- | --- | --- |
| [overlapping-repair-dropped](../patches/seeded-bugs/overlapping-repair-dropped.patch) | 5102 | 62,546 `OVERLAPPING_REPAIRS_ALL_APPLY`. All 38 runs of `undo verify` passed, because it uses the same plan. |
| [backup-complete-before-upload](../patches/seeded-bugs/backup-complete-before-upload.patch) | 5103 | 27 of those and 1 `IDENTITY_IS_STABLE`, all in the second restore. The first restore passed. |
| [sent-forward-unlisted](../patches/seeded-bugs/sent-forward-unlisted.patch) | 5105 | 54 `CANCELLED_FORWARD_IS_WITHDRAWN` |

Each was one run on 3aad006b. The backup's bug loses up to 3 s, but the check sees only what was acknowledged before the command's process started.

Every run had one round, and most shared 8 cores with a second cluster. `partial` stands for `campaign --storage-nodes 5 --partial-commits --backup`.

| Product | Command | Faults | Undos | Result |
| --- | --- | --- | --- | --- |
| 3aad006b | `overlap --seed 5101`, without the new checks | 12 | 117 | Passed, with 3 restores |
| 3aad006b | `partial --seed 5201`, likewise | 13 | 5 | Passed, with 3 restores and 2 staged undos |
| 3aad006b | `campaign --seed 5301 --storage-nodes 5` | 9 | 5 | Passed |
| 3aad006b | `overlap --seed 5104` | 9 | 241 | Passed, with 4 restores |
| 3aad006b | `overlap --seed 5106 --storage-nodes 5` | 15 | 231 | Passed, with 4 restores |
| 6840c9b0 | `suite` | 17 | 10 | Passed |
| 3587aa58 | `overlap --seed 5107` | 12 | 162 | The record and 3 restores were right. The runner failed in the fourth, below. |
| 3587aa58 | `partial --seed 5202` | 5 | 5 | The same. It drew no partial commit. |
| 3587aa58 | `campaign --seed 5302 --storage-nodes 5` | 7 | 5 | P6, below. The record was right. |
| 3587aa58, with the runner's fix | `overlap --seed 5107` | 10 | 167 | Passed, with 4 restores |
| The same | `partial --seed 5202` | 5 | 5 | Passed, with 4 restores |
| The same | `partial --seed 4314`, reduced as above | 6 | 5 | Passed, with 4 restores. It is the only run here with stopped shards, in 3 undos. |

These runs cancelled 124 hijackers' scripts, with 476 withdrawn and 902 sent forwards. Restored clusters completed and verified 14 commits.

The new restore reused a copy that had been restored before. The first restored cluster had added its own backup to that store, so
`backup status` asked for `--from`, as documented. Each restore now gets a store of its own.

In seed 5302, one transaction with 6 recipients was acknowledged after 2,291 ms, and the limit is 2,250. It began 100 ms before a commit.
No leader changed, but the coordinator had called a front-end slow a second earlier. It was one of the emails of realistic size, whose size the
record lacks, so `upload-time` is the inferred cause. The seed was not repeated.

## During the leadership work of 0.5.0

Four cores of a machine with a load average of 100 to 220 on 32 cores, often shared with further test clusters. **No run passed**, and none shows how an idle machine behaves.

| Build | Run | Result |
| --- | --- | --- |
| 3565e81a | `campaign --seed 11 --faults DROP_LARGE_PACKETS,DROP_OUTBOUND_CONNECTIONS,OVERLOAD` | A replay exceeded 2 minutes, while each node was judged slow in turn ([full-1](../bugs/full-1-full-5-leadership-churn.md)). Stopped before its checks. |
| With central assignment | The same | Five faults and two undos without a violation, but one outage of 45 s ([mtu-reelection](../bugs/repeated-election-without-replication.md)). Stopped before its checks; `DROP_OUTBOUND_CONNECTIONS` was not drawn. |
| With that fix | `suite` | `SERVICE_RESUMES` after the power loss of all nodes. The processes needed 28 s to start, and hand-overs to nodes with a backlog timed out, which is now avoided. |
| With that fix too | `suite` | That fault passed. `SERVICE_RESUMES` twice during `DROP_OUTBOUND` in a commit. The other checks passed, on 104,112 acknowledged writes. |

In the last run every shard had a leader, except for seconds, and went on committing, but 2 s of the workers' CPU time took about 40 s. A delivery that needs more than 2 s during an
undo is refused, so starvation is the inferred cause.

## Release 0.5.0

Two independent testers (models) made these runs on a virtual machine with 32 cores, beside other tests. The [testers' leads](testers-leads-0.5.0.md) list earlier ones.
Steal is the share of the cores' time that the host took, from `/proc/stat`.

### On 6 overloaded cores

All ran on 8675a44b1, often several at once.

| Command | Faults | Undos | Result |
| --- | --- | --- | --- |
| `campaign --seed 9101 --storage-nodes 5 --partial-commits` | 9 | 5 | 1,490 violations of P6, with 4% idle and 20% steal. Shard 3 changed its leader four times in that undo. |
| `campaign --seed 9203 --minutes 0 --partial-commits --background-mailboxes 200 --faults KILL,FREEZE,FLAPPING,CUT_LINK,DROP_INBOUND,POWER_LOSS,OVERLOAD` | 14 | 5 | 325 violations of P6, with 4% idle and 10% steal. No election. |
| `record_history.py --seed 9105 --retention-seconds 25` | 9 | 12 | Passed with the corrected checker |
| `record_history.py --seed 9204 --stateful-filters` | 7 | 9 | Passed with the corrected checker |
| `record_combined_load.py --seed 9202` | 5 | 1 | Reported a commit's documented omission after a lossy recovery as P7, before that correction |
| `record_combined_load.py --seed 9104` | 6 | 2 | Passed with the corrected checker |

The checkers lacked four exceptions of the manual: follow-up notices older than the window, late forwards of an undo that was open at a lossy gap, that omission, and
`NO [EXPUNGEISSUED]` for a UID range.

### The last check

One cluster ran at a time, on 10 cores, or 8 for `bench`. Until the second `bench` run, other tests shared some of them.

| Product | Command | Faults | Undos | Idle, steal | Result |
| --- | --- | --- | --- | --- | --- |
| cc6cd2eb6 | `campaign --seed 9101 --storage-nodes 5 --partial-commits` | 9 | 5 | 11%, 19% | 3 violations of P6, below |
| cc6cd2eb6 | The first `bench undo` of "P6 at the peak load", seed 1 | | 3 | 14%, 18% | Passed |
| cc6cd2eb6 | The second, seed 1 | | 2 | 19%, 25% | P6 held. One wrong mailbox, below. |
| 3a42aa10b | `overlap --seed 9602 --rounds 1` | 10 | 279 | 38%, 12% | Passed, with 5 restores |
| 923f79905 | `bench undo --verb-api --realistic --verbs 3000 --mailboxes 120 --imap-rate 900 --delivery-rate 80 --list-percent 0 --undos 12 --warmup-seconds 3 --seed 2`, 4 shards | | 12 | Not measured | Passed. It was meant to repeat the wrong mailbox. |
| 923f79905 | `record_combined_load.py --seed 9603` | 28 | 7 | 58%, 5% | Passed, with 3 forced recoveries and a restore |
| 724a6ed91 | `campaign --seed 9604 --minutes 0 --partial-commits --backup` | 18 | 5 | 24%, 8% | 1 violation of P6, below. The 6 restores passed. |
| ebc1aec85 | `record_combined_load.py --seed 9605 --seconds 80 --faults force_recover,resume,kill` | 7 | 2 | 66%, 1% | Passed, with 4 forced recoveries and a restore |

`suite` and `control` were not part of this check. On idle cores, the candidate for 0.4.0 had taken 3.1 to 4.7 s for the undos at the peak load, with writes of at most 361 ms.
These runs do not show whether the host alone explains the difference.

### P6 in seeds 9101 and 9604

In seed 9101, three deliveries got their 250 after 2,293, 2,299 and 2,326 ms, and the limit is 2,250. All were in the commit of the one undo without a fault. In that undo the cores were
9% idle, the host took 10%, the run 63% and other processes the rest. The median delivery to the two kept mailboxes took 874 ms in the commit.

| Threads | Time waiting for a CPU, divided by time running (`schedstat`, every 2 s) |
| --- | --- |
| Each front-end's `mail-io` | 6 to 10 |
| The state machines of storage1, which led the busiest shard | 3 to 9 |
| The test's clients | 8 to 16 |

There was no election. Storage1 was judged slow after the first violation, and handed two shards over in 0.2 s during the other two. The cause is inferred, not traced: the deadline
starts when the front-end has read the email, the 250 is due at that deadline ([census-2](../bugs/census-2-completion-has-its-own-deadline.md)), and scheduling delays in the front-end and the client
add 0.3 s outside it. `Delivery` has no second deadline for such mail. The seed has now violated P6 in four of four runs, and none had spare cores.

In seed 9604, one delivery got its 250 after 2,287 ms, early in the commit. No other test used the cores, and the host took 5%, but the run itself took 81%.
The `mail-io` threads waited 5 to 9 times as long as they ran. So 10 cores are too few for the spare ones that `AvailabilityChecker` assumes.

### An email in INBOX and Trash

After the second undo, which returns to the faulty filter, the benchmark reported `message 396 is in INBOX and TRASH` for a user who moves by `COPY`. The tester's script deleted
the cluster's data when the benchmark ended, which was a mistake: the mailbox's history would have shown the cause.

Sequences were then tried on a real cluster, with an undo that moves an email from INBOX to Junk, or discards it. Both undos gave the same results. Every command names the old UID.

| Before the cutover | After it | The email ends in |
| --- | --- | --- |
| | `\Flagged`, `COPY` to Trash, `\Deleted`, `EXPUNGE` | INBOX and Trash, with a follow-up notice |
| | `\Flagged`, `MOVE` to Trash | INBOX, with a follow-up notice |
| None, one, two or all of `COPY` to Trash, `\Deleted`, `EXPUNGE` | The rest | Trash |
| `\Flagged` | `COPY` to Trash, `\Deleted`, `EXPUNGE` | Trash |

Release 0.4.0 gives the first two results too. They follow the rules: rule 4 returns the flagged message to INBOX, the forwarded deletion starts a guard, and rule 9 keeps the source.
That is [read-returns](../bugs/read-returns-import-repeat-fixes-that-lose-mail.md) with a `COPY`. The benchmark's users can send the first sequence, which its record cannot represent, so it is the likely cause.
