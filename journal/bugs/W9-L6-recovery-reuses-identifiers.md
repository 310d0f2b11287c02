# A recovery reused the identifiers of lost mail, and erased that mail (W9, L6)

**Found** as documented limits of release 0.2.0. An independent tester (a model), area recovery, wrote the first script.

**How it showed.** After `cluster force-recover` from a stale replica, new mail had the UIDs and `EMAILID`s of lost mail under the
same UIDVALIDITY, so a client showed the lost email and never fetched the new one. `cluster resume` with a restored disk did the same. The
shard also went back to an earlier filter and an earlier timeline. By the code, it would refuse the commit of an undo whose replay it had lost.
Discarding a returning replica erased the only copy of the lost mail.

**Cause.** Nothing in a shard's state knew of a recovery. All identifiers are counters, and the coordinator sends each request once.

## Fix

- **Gap.** A leader whose term shows a new epoch or a resume logs a `HistoryGap` before it serves. Positions skip, and with them
  `EMAILID`s and login epochs. Verb counts, the retention budget and replay segments allow for the skipped range.
- **No rewrite.** The proposal was to renew each mailbox in pages, and to hold its requests meanwhile. Instead a head or a folder
  stores how many gaps it includes, and gets the rest when it is read. One entry renews a shard of any size.
- **Two kinds.** A new UIDVALIDITY after every `cluster resume` would make all clients download everything, although that command normally
  loses nothing. So a resume, and a forced recovery from an intact majority, skip UIDs and MODSEQs. The proposal objected that this misses lost
  flags and expunges. But a client that saw them presents a skipped MODSEQ, and then gets every message. When a discarded replica proves
  the loss, UIDVALIDITY changes after all.
- **Catch-up.** The coordinator sends the filter, the snapshots and the undo steps again (`CatchUpTask`, `LostDirectives`), and adopts a
  filter that only a shard has. It does not repeat purges and deletions: their mail is back, and deleting it unasked is the greater risk.
- **Kept data.** Before a replica is discarded, it applies its whole log and writes the mail that the group may lack as Maildirs.
  A salvage keeps the damaged files and lists the emails that got a placeholder. `cluster status` names the directory.

## Later fixes

**During an upgrade.** Below feature level 3 no gap can be logged, because a replica of 0.2.0 would halt on it, and the shard served without
one. It now waits for the rise, and `cluster status` says so. The rise needed a majority of each placement, which a sole survivor never has,
so a recovered group with an upgraded leader now counts too. Raising only that shard's level was rejected: front-ends of 0.2.0 would
use it. The cost is that the operator must finish the upgrade, and that the level rises only a minute after the coordinator has a leader.
`ForcedRecoveryTest.recoveredShardAwaitsFeatureLevel3` and `UpgradePlannerTest` failed with the fix disabled. The script had required deliveries at level 2.
It now checks the identifiers of any that are accepted there, and again after the upgrade.

**From a survivor of 0.2.0.** Its leader serves without a gap. An upgraded node now refuses a lossy recovery from such a survivor, and the
command line sends the request only after it has found an upgraded node. `CommandLineTest.forcedRecoveryIsNotSentToAnEarlierRelease` fails
without the fix. The scenario `old-survivor` now follows the refusal: it upgrades the survivor, recovers, and makes the same checks. It passes.
The node's refusal has only a unit test of its condition, in `RecoveryRoutesTest`.

**After two resumes.** A folder stored only the last skipped range of MODSEQs. A client that had seen lost entries, and stayed offline until
after a change and a second resume, therefore kept its lost flags. A model found this by reading `Folder.getSharedModseq`. A folder now keeps
every range, at about 10 bytes per resume. `HistoryGapTest.clientThatSawLostEntriesIsResynchronizedAfterASecondResume` failed with only the last range kept.

**From a deposed leader.** Its log can end with an uncommitted email at the position of a lost one (`uncommitted_entry_reuses_email_id.py`).
Its files are the same whether or not the followers received that entry, so no recovery was right in both cases while an `EMAILID` was only a position.
The [fix of export-2](export-2-restore-reuses-email-ids.md) adds a value of the leader that logged the email, and the script now exits with 0.

## What no fix can do

- A write that only destroyed disks held is gone; `--accept-data-loss` accepts exactly that.
- A leader that runs release 0.2.0 reuses identifiers if a node of 0.2.0 gets the request, since no code of this release then takes part.

**Cost.** Sessions end after a resume. Deliveries wait for the coordinator's first heartbeat, 10 s at most. An import into a
recovered shard may not keep its UIDVALIDITY. Kept data needs space and outlives the erasure bound.

**Tests.** `HistoryGapTest` and `RecoveryIT.lossyRecoveryRenewsIdentifiersRepeatsLostUndosAndKeepsTheLostMail`. Three cases of the former failed with the gap disabled.
The scripts `forced_recovery_reuses_identifiers.py`, `lossy_resume_reuses_identifiers.py` and `forced_recovery_loses_filter.py` (both
scenarios) exit with 0, and the last two were seen to exit with 1 before the fix.

**Release 0.5.0** never runs beside the releases that have the remaining fault: their clusters [upgrade by a full stop](../design/upgrade-by-full-stop.md).
