# Journal

Why each design was chosen and what caused each bug, with the attempts that failed. An entry describes the code of its time.
Each patch applies to the commit that it or its entry names.

## Design

- [An atomic COPY (B3, cycle-1, cycle-4)](design/atomic-copy.md)
- [Backup format 2: safe against late requests](design/backup-format-2.md)
- [Baseline](design/baseline.md)
- [Verifying every mailbox of a benchmark under live traffic](design/benchmark-verification.md)
- [Bodies in segment files](design/body-segments.md)
- [Storing and replaying bodies](design/body-storage.md)
- [Every behaviour change of 0.3.0](design/changes-of-0.3.0.md)
- [Continuous backup](design/cluster-backup.md)
- [The cluster's time](design/cluster-time.md)
- [Replay in proportion to the damage](design/columnar-segments.md)
- [The commit's cost per changed mailbox, for release 0.5.0](design/commit-cost-0.5.0.md)
- [The remaining cost of the commit](design/commit-cost.md)
- [Comparing the undo of two builds](design/comparing-undo-builds.md)
- [Testing the modules concurrently](design/concurrent-tests.md)
- [Several undos at once](design/concurrent-undos.md)
- [What the console's draft holds](design/console-drafts.md)
- [The web console](design/console.md)
- [How the coordinator drives shards and places replicas](design/coordinator-protocol.md)
- [The coordinator at 400 nodes, and the next limit](design/coordinator-scale.md)
- [A loss of LMTP throughput that did not repeat](design/cost-of-0.3.0.md)
- [The cost of the first fixes of 0.5.0](design/cost-of-the-first-fixes-of-0.5.0.md)
- [The cost of the new rules, the digests and the quota rows](design/cost-of-the-new-rules.md)
- [The cost of a cutover](design/cutover-cost.md)
- [A cutover as parts of finished rows](design/cutover-parts.md)
- [Evaluating only what a repair changes](design/differential-filter.md)
- [When a replica may discard its data](design/discarding-replicas.md)
- [Packing commands into entries](design/entry-batching.md)
- [Bounding how long deleted mail stays on disk](design/erasure.md)
- [Failover time](design/failover.md)
- [Replaying only the affected families](design/family-replay.md)
- [Checking the promises under faults](design/fault-campaign.md)
- [Raising the feature level](design/feature-level.md)
- [Figures of release 0.1.0](design/figures-0.1.0.md)
- [Figures of release 0.2.0](design/figures-0.2.0.md)
- [Memory and threads for filters](design/filter-resources.md)
- [Five nodes, for release 0.4.0](design/five-nodes-0.4.0.md)
- [The full size and 120 nodes, for release 0.2.0](design/full-size-0.2.0.md)
- [The full size, for release 0.4.0](design/full-size-0.4.0.md)
- [Storing guards, and numbering cutovers](design/guards.md)
- [100,000 idle connections](design/idle-connections.md)
- [Giving an undo the cores that clients leave](design/idle-workers.md)
- [IMAP: changes that a session cannot report yet](design/imap-held-back-changes.md)
- [IMAP sessions: threads, views and round trips](design/imap-sessions.md)
- [What an import treats as the same message, folder state and address](design/import-identity.md)
- [Incident detection](design/incident-detection.md)
- [Commands on a large mailbox, and the start of a command](design/large-mailbox-commands.md)
- [Cutting over a very large or very busy mailbox](design/large-mailbox.md)
- [Balancing leaders](design/leader-balancing.md)
- [Numbers reserved for feature level 4](design/level-4-numbers.md)
- [Feature level 5: reserved numbers, and what a gap ends](design/level-5-numbers.md)
- [Duplicates that the undo rules accept](design/listed-duplicates.md)
- [The local cluster launcher](design/local-cluster.md)
- [Ending sessions when a password changes](design/login-epoch.md)
- [Logins after a front-end fails](design/login-proofs.md)
- [A retention horizon for each mailbox](design/mailbox-horizons.md)
- [Mail to many recipients](design/many-recipients.md)
- [Marking a large folder read](design/mark-all-read.md)
- [Native memory that RocksDB has freed](design/native-memory.md)
- [One machine, against release 0.3.0](design/one-machine-0.4.0.md)
- [One machine, against release 0.4.0](design/one-machine-0.5.0.md)
- [Memory budget and admission control](design/overload.md)
- [Packages without cycles](design/packages.md)
- [Password hashing and login throttling](design/passwords.md)
- [`PicocliUpgrade` stays](design/picocli-upgrade.md)
- [Bounding purges](design/purge-bounds.md)
- [How much of SOFAJRaft to use](design/raft-adapter.md)
- [The cost of a replication round](design/raft-round-cost.md)
- [A realistic incident that can still be verified](design/realistic-benchmark.md)
- [`rebuild_delay` counts across elections](design/rebuild-delay.md)
- [The recovery fence](design/recovery-fence.md)
- [Requests go through another node when a link fails](design/relayed-requests.md)
- [Checks of release 0.4.0](design/release-checks-0.4.0.md)
- [Checks of release 0.5.0](design/release-checks-0.5.0.md)
- [The cost of replaying a mailbox](design/replay-cost.md)
- [Header parsing in a replay](design/replay-header-parsing.md)
- [Halving the replay's cost per verb](design/replay-per-verb-0.5.0.md)
- [Reading a window sequentially](design/replay-segments.md)
- [Comparing replicas](design/replica-comparison.md)
- [Replica sets](design/replica-sets.md)
- [Rescanning with rspamd](design/rescan.md)
- [Rescoring and shared scans](design/rescore.md)
- [Bounding a node's disk and memory](design/resource-bounds.md)
- [Restore, and cancellable imports](design/restore.md)
- [Independent review](design/review.md)
- [Recording the input of the first scan](design/scan-records.md)
- [Serving cost with default settings](design/serving-default-settings.md)
- [Serving speed of 0.3.0: measurements and redesign](design/serving-prototypes.md)
- [Serving speed on four cores](design/serving-speed.md)
- [Who resolves UIDs, and who finds the leader](design/shard-api.md)
- [Sieve evaluation](design/sieve-evaluation.md)
- [Sieve extensions that must replay](design/sieve-extensions.md)
- [Slow nodes](design/slow-nodes.md)
- [What SMTP answers when shards fail](design/smtp-replies.md)
- [Staged commit](design/staged-commit.md)
- [The rows of a staged cutover](design/staged-cutover-rows.md)
- [Which retired UIDs a write names](design/stale-ranges.md)
- [The store's layout](design/store-layout.md)
- [A notice is stored as records](design/stored-notice.md)
- [Replay keeps only the divergence](design/streaming-replay.md)
- [BODYSTRUCTURE, part fetches, downloads and imports](design/structure-cache.md)
- [Leads and gaps in the checks, during the work on 0.5.0](design/testers-leads-0.5.0.md)
- [A text index for body rules](design/text-index.md)
- [One leader thread and one pacer](design/undo-pacer.md)
- [Checking undo against an independent model](design/undo-reference-model.md)
- [Rehearsing undos, and the other steps on the commit](design/undo-rehearsal.md)
- [Where the undo rules needed a decision](design/undo-rule-decisions.md)
- [Java tests whose expected results changed with rules version 4](design/undo-rules-changed-tests.md)
- [Implementing version 2 of the undo rules](design/undo-rules-version-2.md)
- [The undo's speed in 0.5.0, on separate machines](design/undo-speed-0.5.0.md)
- [Speed work that was not applied](design/undo-speed-after-0.2.0.md)
- [Keeping clients fast during an undo](design/undo-throttle.md)
- [Who does an undo's work](design/undo-work-distribution.md)
- [Unmerged patches](design/unmerged-work.md)
- [Clusters of 0.3.0 and earlier upgrade by a full stop](design/upgrade-by-full-stop.md)
- [Checking the upgrade to 0.4.0](design/upgrade-check-0.4.0.md)
- [Users' scripts in replay, and an outbox that sends once](design/user-filters-and-outbox.md)
- [The language of users' scripts, and ManageSieve](design/user-script-language.md)
- [Where the time goes at full size, in release 0.4.0](design/where-the-time-goes-0.4.0.md)
- [Where the time goes at full size, after the speed work of 0.5.0](design/where-the-time-goes-0.5.0.md)
- [Writing rows behind (not merged)](design/write-behind.md)

## Bugs

- [The shipped Prometheus job could not scrape a front-end (admin-1)](bugs/admin-1-prometheus-cannot-scrape-frontends.md)
- [Imports and exports that exited with 0 after losing or changing mail (admin-2, -3, -4, -6, -9, -10, -12)](bugs/admin-2-3-4-6-9-10-12-import-and-export.md)
- [Console drafts and a repeated import (admin-5, admin-8, admin-11)](bugs/admin-5-8-11-drafts-and-import-retries.md)
- [admin-6: a copy of a backup that 0.2.0 began restored deleted mail to an earlier folder](bugs/admin-6-copied-backup.md)
- [admin-7: the alert for deferred deliveries missed a full spool](bugs/admin-7-deferred-alert-misses-spool.md)
- [A repair's range reached past a forced recovery (adopt-1)](bugs/adopt-1-ranges-reach-past-a-recovery.md)
- [A shard that lost the reuse of a snapshot name kept the earlier snapshot (adopt-2)](bugs/adopt-2-lost-reuse-of-snapshot-name.md)
- [A filter below the active version was not adopted (adopt-3)](bugs/adopt-3-lower-filter-is-not-adopted.md)
- [A leader change ended the pause of an adopted commit (adopt-4)](bugs/adopt-4-leader-change-ends-pause.md)
- [Refusals of a filter and of add-node were not stored under their key (adopt-5)](bugs/adopt-5-refusals-are-not-stored.md)
- [Status showed port 0 for an absent listener (adopt-6)](bugs/adopt-6-status-shows-port-0.md)
- [Rescans failed on a current rspamd, and committed verdicts that a scan would not give (assumptions-10, -11, -12, rescore-sample, stale-scan)](bugs/assumptions-10-11-12-rescore-sample-stale-scan.md)
- [assumptions-5, -6, -7, lead 4: real S3 servers, and transient errors in a restore](bugs/assumptions-5-6-7-s3-servers.md)
- [assumptions-8: `include :once` ran the active script again](bugs/assumptions-8-include-once.md)
- [Cancelling an import removed what a later import had counted as existing (audit-2, audit-3, audit-6, rest of tools-1)](bugs/audit-2-3-6-later-import-relies-on-removed-mail.md)
- [audit-5, meter-4: a slow email whose retries differ was never accepted](bugs/audit-5-resigned-retries.md)
- [audit-7, session-3: a refused forward's messages differed between timelines](bugs/audit-7-copies-of-refused-forward.md)
- [Known issues that have no script (B1, B4, W13, H9, S7)](bugs/B1-B4-W13-H9-S7-known-issues-without-a-script.md)
- [The target scale is not demonstrated (B11)](bugs/B11-scale-is-not-demonstrated.md)
- [B2: a large delivery took over 2 s during an undo](bugs/B2-large-write-during-undo.md)
- [B3: a COPY of over 500 messages stayed partial after a failure](bugs/B3-partial-copy.md)
- [B4: a user who outran a staged cutover had writes refused until it ended](bugs/B4-writes-refused-during-cutover.md)
- [B5: deliveries exceeded the quota](bugs/B5-quota-exceeded.md)
- [B6: a notice could omit records](bugs/B6-limits-of-notices.md)
- [STORE of an expunged message returns no FETCH response (B7)](bugs/B7-store-of-an-expunged-message.md)
- [B8, core-4 and H14: what the retention budget drops, and what escapes it](bugs/B8-core-4-H14-retention-budget.md)
- [B8: one user's deletions shrank every mailbox's undo window to a minute](bugs/B8-one-mailbox-shrinks-every-window.md)
- [Pages of the manual contradicted each other (B9)](bugs/B9-pages-that-contradict-each-other.md)
- [A restore picked the wrong files of deleted mail (backup-1, backup-2)](bugs/backup-1-2-restore-picks-wrong-files.md)
- [An import that was repeated after the upgrade duplicated moved mail (backup-3)](bugs/backup-3-import-rerun-after-upgrade.md)
- [A restore reused UIDs if the backup had a folder under two names (backup-4)](bugs/backup-4-restore-reuses-uids.md)
- [A rescan drew conclusions from symbols that the first scan had skipped](bugs/backup-5-6-7-rescan-trusts-truncated-scan.md)
- [An mbox import dropped Dovecot's flags below a stale `X-Mozilla-Status` (backup-8)](bugs/backup-8-stale-thunderbird-field.md)
- [A jump of the clocks expired the backup](bugs/backup-clock-jump.md)
- [Moving the backup to another store](bugs/backup-store-move.md)
- [A store that looked empty lost its history](bugs/backup-unmounted-store.md)
- [batch-1: a rescore keeps the faulty value of a map that has its own poll interval](bugs/batch-1-rescore-ignores-poll-interval-of-map.md)
- [batch-2: in a large backup, a marked log batch ends its run only at the next regular audit](bugs/batch-2-large-store-delays-new-run.md)
- [batch-3: the repetition of an interrupted restore of a mailbox mixes two instants](bugs/batch-3-repeated-restore-mixes-instants.md)
- [The benchmark's record kept `\Deleted` on a moved message](bugs/benchmark-record-keeps-deleted-flag.md)
- [bounds-1: a password change left a COPY of over 500 messages partial](bugs/bounds-1-password-change-interrupts-copy.md)
- [bounds-2, -3, -5: regressions from the fixes of W16, serve-1 and W17](bugs/bounds-2-3-5-regressions-of-fallbacks.md)
- [bounds-4: an undo that could not advance refused large mail without a time limit](bugs/bounds-4-stalled-undo-defers-large-mail.md)
- [bounds-6: a purge was listed as cancelled although the undo skipped its mailbox](bugs/bounds-6-purge-listed-as-cancelled.md)
- [C10, C11 and C13: gaps in the checks of replication](bugs/C10-C11-C13-gaps-in-the-checks-of-replication.md)
- [The seeds of UndoPropertyTest did not reproduce (C3)](bugs/C3-property-test-seeds-do-not-reproduce.md)
- [C7: what the undo's property test did not generate or check](bugs/C7-gaps-of-the-property-test.md)
- [The fault checker required a return beside a remaining copy (campaign-1)](bugs/campaign-1-checker-requires-return-beside-copy.md)
- [A cancelled `COPY` lost an email whose source another client had deleted](bugs/cancelled-copy-loses-email.md)
- [Cancelling an upload lost the discarded email that it duplicated](bugs/cancelled-upload-of-discarded-mail.md)
- [A shard's catch-up and the undos](bugs/catch-up-and-open-undos.md)
- [census-1: a staged cutover is seven times slower after a change of leader](bugs/census-1-remote-stage-is-slow.md)
- [census-2: a delivery during an undo took two deadlines](bugs/census-2-completion-has-its-own-deadline.md)
- [`CertificateExpiring` looked only at the leaf certificate](bugs/certificate-expiry-ignores-chain.md)
- [The fault checker ignored an expunge of a current UID](bugs/checker-expunge-after-two-cutovers.md)
- [A bug script failed in CI: its first delivery was not repeated](bugs/ci-first-delivery.md)
- [Functional tests failed in CI when a request took over 2 s](bugs/ci-request-timeout.md)
- [Cancelling a RENAME or DELETE changed the folder's UIDVALIDITY (client-1)](bugs/client-1-cancelled-rename-changes-uidvalidity.md)
- [A session showed a folder that an undo had created again as empty (client-2)](bugs/client-2-replaced-folder-stays-empty.md)
- [client-3, relay-2 and client-4: the socketmap's answer differed from that of RCPT](bugs/client-3-4-socketmap-differs-from-rcpt.md)
- [client-5: an invalid header name refused a user's whole script](bugs/client-5-invalid-header-name.md)
- [client-6, client-7: `SEARCH` and `*` miss a new message, and folder names are not normalized](bugs/client-6-7-unannounced-messages-and-folder-names.md)
- [`SEARCH` and `*` ignored new mail, and folder names were not NFC (client-6, client-7)](bugs/client-6-7-unannounced-messages-and-nfc.md)
- [client-8: a failed script tracked its `duplicate` id](bugs/client-8-failed-script-tracks-id.md)
- [With a full spool disk, reads of a large email closed the connection (clients-5)](bugs/clients-5-full-spool-closes-reads.md)
- [clients-6: BODYSTRUCTURE of one email froze IMAP for other users](bugs/clients-6-mime-scan-stalls-frontend.md)
- [A confirmation at the terminal committed after a filter change](bugs/commit-prompt-ignores-filter-change.md)
- [The console made wrong statements](bugs/console-1-to-12-wrong-statements.md)
- [The console hid why a mailbox was not repaired, and Retry dropped the notice's wording](bugs/console-oversized-and-retry.md)
- [Copies of misfiled mail were lost or doubled between a revert and the next repair](bugs/copies-around-a-revert.md)
- [copy-1 and copy-2: the inode record at a node's start](bugs/copy-1-2-inode-record-at-start.md)
- [Reading a large COPY's record took quadratic time](bugs/copy-slice-merge.md)
- [core-1: a second undo removed an email's only remaining message](bugs/core-1-second-undo-removes-remaining-copy.md)
- [core-2: `--skip` accepted an alias or an unknown address](bugs/core-2-skip-accepts-alias.md)
- [core-3: one shard's retention budget blocked the undo of a mailbox on another shard](bugs/core-3-scoped-undo-and-other-shards.md)
- [core-5: a committed undo stopped the retention budget, and an idle shard reclaimed too much](bugs/core-5-budget-and-committed-undo.md)
- [COPYUID omits a live UID that was copied (cycle-1)](bugs/cycle-1-copyuid-omits-live-uid.md)
- [A deleted copy of a cancelled copy returns beside the original (cycle-2)](bugs/cycle-2-copy-of-cancelled-copy.md)
- [An expunged stale copy returns beside a copy that the undo kept (cycle-3)](bugs/cycle-3-stale-copy-beside-kept-copy.md)
- [A paged COPY drops `\Deleted` from a live message's copy (cycle-4)](bugs/cycle-4-copy-drops-deleted-flag.md)
- [damage-1 to damage-5: the automatic placeholder destroys recoverable bytes](bugs/damage-1-to-4-placeholders.md)
- [damaged-block: later checkpoints reused a damaged block of the backup](bugs/damaged-block-reused-by-checkpoints.md)
- [A returned shard committed its earlier replay](bugs/degraded-1-returned-shard-commits-earlier-replay.md)
- [A returned shard reclaimed the history of an open undo](bugs/degraded-2-returned-shard-reclaims-open-undo.md)
- [A `DELETE` removed mail that a cutover had just returned, and a cancellation did nothing](bugs/deletion-of-a-repaired-folder-and-of-a-reclaimed-mailbox.md)
- [delivery-1, delivery-2: a regex key with U+1C80 never finished compiling](bugs/delivery-1-delivery-2-regex-case-folding.md)
- [delivery-10, delivery-18: slow body tests kept an email from ever being delivered](bugs/delivery-10-18-slow-body-tests.md)
- [delivery-11, W16: a delivery applied with test results that were no longer true](bugs/delivery-11-W16-stale-verdict.md)
- [delivery-14: 550 for equivalent spellings of a mailbox](bugs/delivery-14-equivalent-spellings.md)
- [delivery-21: Postfix went on refusing a restored mailbox](bugs/delivery-21-postfix-negative-cache.md)
- [delivery-22, clients-4: a sender could take a verdict beyond a mailbox's limits](bugs/delivery-22-clients-4-filter-limits.md)
- [A rescan with an unchanged rspamd moved mail](bugs/delivery-3-7-8-16-20-23-clients-1-2-W17-rescan-input.md)
- [`duplicate` and `mailboxexists` answered from the wrong timeline](bugs/delivery-5-6-9-17-undo-5-races-7-12-mailbox-tests-across-timelines.md)
- [A recovered shard depended on one copy (discard-2)](bugs/discard-2-single-copy-after-recovery.md)
- [A pause of the survivor ends the discards of a forced recovery](bugs/discard-ends-at-a-pause.md)
- [A user filter was not installed in a dormant mailbox](bugs/dormant-user-filter.md)
- [edition-1: rule 10 stopped at the family](bugs/edition-1-reliance-across-families.md)
- [election-1: a recovered shard waits without end for a paused nested commit](bugs/election-1-catch-up-awaits-paused-nested-commit.md)
- [election-2: a commit's status does not name the nested commit that it waits for](bugs/election-2-status-omits-awaited-nested-commit.md)
- [An encoded MD5-crypt hash was refused](bugs/encoded-md5-crypt-is-refused.md)
- [Adopted filters were not ordered against the open repair (epoch-1, epoch-2)](bugs/epoch-1-adopted-filter-and-repair-order.md)
- [A rewind to a lost filter omitted the writes before its repeat (epoch-3)](bugs/epoch-3-rewind-to-lost-filter.md)
- [A recovery from a replica that missed another reused its numbers (epoch-4)](bugs/epoch-4-second-recovery-reuses-numbers.md)
- [epoch2-1: a shrunk cluster changes its id when its last node loses its topology file](bugs/epoch2-1-shrunk-cluster-changes-its-id.md)
- [A commit's time estimate did not fall (estimate-1)](bugs/estimate-1-time-left.md)
- [A second restore lowered UIDs (export-1)](bugs/export-1-second-restore-lowers-uids.md)
- [A second restore reused UIDs (export-10)](bugs/export-10-second-restore-reuses-uids.md)
- [A restore into a new cluster reuses EMAILIDs (export-2)](bugs/export-2-restore-reuses-email-ids.md)
- [A commit applied a colleague's next undo (export-3)](bugs/export-3-commit-after-revised-undo.md)
- [An unfinished backup without a source file was accepted (export-4)](bugs/export-4-unfinished-backup-without-source-file.md)
- [One shared email let a mailbox claim another's backup (export-5)](bugs/export-5-shared-email-claims-backup.md)
- [A backup included another mailbox's (export-6)](bugs/export-6-nested-backups.md)
- [An export refused the mailbox's own backup (export-7)](bugs/export-7-own-backup-is-refused.md)
- [The import of an empty Maildir skipped UIDs (export-8)](bugs/export-8-empty-maildir-skips-uids.md)
- [Restoring a newer backup after an older one lowers UIDs (export-9)](bugs/export-9-newer-backup-lowers-uids.md)
- [Two exports could write to one directory](bugs/export-lock.md)
- [An export omitted the user's scripts](bugs/export-omitted-scripts.md)
- [A failed verification held the history without a limit](bugs/failed-verification-pins-history.md)
- [Two fault runs outside CI report violations](bugs/fault-runs-with-violations.md)
- [An undo that spanned a forced recovery committed a replaced repair, or never ended (faults-1, faults-2, faults-3)](bugs/faults-1-2-3-undo-across-a-recovery.md)
- [faults-4: a second follow-up notice did not replace the first](bugs/faults-4-follow-up-expires-early.md)
- [fence-1: a recovered shard lacks a pending snapshot, and drops a lost commit that names it](bugs/fence-1-catch-up-omits-pending-snapshot.md)
- [A damaged MANIFEST rolled a checkpoint back (fence-1)](bugs/fence-1-damaged-manifest-rolls-back.md)
- [fence-2: a pause of the survivor after the verification still ends a discard](bugs/fence-2-pause-before-erasure-ends-discard.md)
- [fence-2: a regex that hangs release 0.2.0 could be activated during the upgrade](bugs/fence-2-regex-before-the-rise.md)
- [fence-3: `force-recover` passes over a database whose Raft directory is lost](bugs/fence-3-state-without-term.md)
- [Five leads about filters](bugs/filter-leads-duplicates-regex-and-large-emails.md)
- [final-1: a recovered coordinator halts its replica on 0.4.0](bugs/final-1-adoption-halts-old-coordinator-replica.md)
- [final-2: a paused survivor displaces a later forced recovery](bugs/final-2-paused-survivor-displaces-later-recovery.md)
- [A follow-up notice said "moved from Bin to Bin"](bugs/follow-up-moved-to-the-same-folder.md)
- [followup-1 to -6: gaps in the fixes of imports and slow filters](bugs/followup-1-to-6-gaps-of-later-fixes.md)
- [full-1, full-5: leaders moved all the time, and the status gave an old reason](bugs/full-1-full-5-leadership-churn.md)
- [full-2: after a crash of all nodes, some shards were stopped for a minute](bugs/full-2-restart-of-all-nodes.md)
- [`alias list` and `undo report --unchanged` took minutes with 2 million mailboxes (full-3)](bugs/full-3-listings-that-walk-all-mailboxes.md)
- [full-4: a write that is logged but unanswered after 2 s gets BYE (open)](bugs/full-4-logged-write-gets-bye.md)
- [Two differences that did not recur (full-6, trash-diff)](bugs/full-6-trash-diff-not-reproduced.md)
- [Holes in the fix of recoveries (gaps-1, gaps-3 to gaps-7)](bugs/gaps-1-3-4-5-6-7-side-effects-of-history-gaps.md)
- [gaps-2: `force-recover` calls a recovery from restored disks lossless](bugs/gaps-2-restored-disks-count-as-intact.md)
- [A later undo takes a message's protection (group-1 to group-3, and the rest of model-2)](bugs/group-1-2-3-protection-across-undos.md)
- [An undo that cancels an APPEND left a running COPY partial (group-4)](bugs/group-4-cancelled-append-interrupts-copy.md)
- [A family of over 16,384 messages loses its guard (guard-1)](bugs/guard-of-large-family.md)
- [L2 and H1: unread mail counts as opened, so an undo leaves it deleted](bugs/H1-L2-unread-mail-counts-as-opened.md)
- [H10: two of its fixes let abandoned replicas serve old mail (undone)](bugs/H10-abandoned-replicas-serve-old-mail.md)
- [H10: a demoted replica replaces a failed voter only on an operator's command (open)](bugs/H10-automatic-replacement.md)
- [H10 in part, and adopted-hang: two intact replicas, or one survivor, cannot continue](bugs/H10-demoted-replica-and-sole-voter.md)
- [H10 and H11 in part: two restarts beside a dead node, a long stop, and two learners](bugs/H10-two-restarts-and-long-stop.md)
- [H11: a damaged MANIFEST fails a forced recovery](bugs/H11-damaged-manifest-fails-recovery.md)
- [H11: an uncommitted entry stops a restart after a demotion, or with a damaged checkpoint](bugs/H11-demotion-or-damaged-checkpoint.md)
- [H11: one failed log sync needs a restart](bugs/H11-failed-log-sync.md)
- [H11: attempts at the readable uncommitted entry and the doubly damaged checkpoint (open)](bugs/H11-two-attempts.md)
- [H11: the uncommitted entries of a damaged log fence an intact majority](bugs/H11-uncommitted-entry-fences-majority.md)
- [A failed install left a directory of hard links (H12)](bugs/H12-failed-install-leaks-directory.md)
- [H13: release 0.2.0 does not have the native leak](bugs/H13-native-leak.md)
- [H14: undos of one mailbox held the history of its whole shard](bugs/H14-small-undos-hold-the-shard.md)
- [A dead node blocked an upgrade, and a revoked session ran on during one (H16, S7)](bugs/H16-S7-upgrade-leftovers.md)
- [H17: a disk that only reads slowly keeps its leaderships](bugs/H17-slow-reads.md)
- [H18: a search in an email that is all header ended a front-end](bugs/H18-search-in-a-huge-header.md)
- [H3: on an overloaded machine an undo phase exceeds 2 minutes (open)](bugs/H3-undo-on-overloaded-machine.md)
- [H4: one large mailbox aborted `undo run` for all](bugs/H4-large-mailbox-aborts-undo.md)
- [Admin requests continued after their client had left (H6)](bugs/H6-abandoned-admin-requests.md)
- [H6, H15, W16, S3, S9: limits that remain](bugs/H6-H15-W16-S3-S9-open-limits.md)
- [The spool: one user could fill it, stall others with it, or end the front-end (H8, H15, protocols-2)](bugs/H8-H15-protocols-2-spool.md)
- [held-lease: a waiting commit kept the memory that another undo needed](bugs/held-lease-waiting-commit-starves-other-undo.md)
- [A restore omits mail, or picks the wrong folder (helpdesk-1 to -5)](bugs/helpdesk-1-to-5-restore-after-repairs-and-in-pages.md)
- [A folder keeps the UIDVALIDITY of a cancelled client's replacement (helpdesk-6)](bugs/helpdesk-6-reused-name-keeps-new-uid-validity.md)
- [history-1: followers cut over skipped mailboxes](bugs/history-1-follower-ignores-skip.md)
- [Forwarding ended early after a paused commit (history-2)](bugs/history-2-forwarding-ends-early.md)
- [FETCH BODY[] ended with BYE while a cutover refused writes (history-3)](bugs/history-3-body-fetch-during-cutover.md)
- [history-4, delivery-19, races-10: identical anonymous emails were lost, misfiled or stored twice](bugs/history-4-delivery-19-races-10-anonymous-mail.md)
- [The history checker reported mail that its user had moved again](bugs/history-checker-ignores-second-move.md)
- [horizon-1 to -4, -6 and -7: gaps in the first version of the mailbox horizons](bugs/horizon-1-to-7-gaps-of-the-mailbox-horizons.md)
- [`--until` omitted the verb at its time (host-4)](bugs/host-4-until-omits-its-time.md)
- [An import omitted filter scripts and ACLs silently (host-5)](bugs/host-5-import-omits-scripts.md)
- [Commands succeeded with an unexpected effect (host-6, host-9, web-1)](bugs/host-6-9-unexpected-success.md)
- [host-7: SEARCH missed equivalent Unicode](bugs/host-7-search-misses-equivalent-unicode.md)
- [idle-pause: other programs could pause a node during an undo](bugs/idle-pause.md)
- [A refused SELECT or SEARCH kept the state that it must reset (imap-1, imap-2)](bugs/imap-1-imap-2-refused-command-keeps-state.md)
- [BODYSTRUCTURE of message/global broke the IMAP4rev2 grammar (imap-10)](bugs/imap-10-message-global.md)
- [imap-11, imap-13, limits-13: one log entry could write without bound](bugs/imap-11-imap-13-limits-13-unbounded-log-entries.md)
- [Marking a deleted folder read closed the connection (imap-12)](bugs/imap-12-marking-a-deleted-folder-read.md)
- [Two ways to leave a client's cache wrong for good (imap-3, imap-4)](bugs/imap-3-imap-4-stale-client-cache.md)
- [COPY and MOVE skipped a missing message and answered OK (imap-5, undo-7)](bugs/imap-5-undo-7-transfer-of-a-missing-message.md)
- [imap-7, delivery-12, delivery-13, delivery-15, W3, clients-7, clients-8: emails were decoded wrongly](bugs/imap-7-delivery-12-delivery-13-delivery-15-W3-clients-7-clients-8-decoding.md)
- [Folder names with invalid UTF-8 named one folder (imap-8)](bugs/imap-8-invalid-utf8-collides.md)
- [A folder was imported as INBOX (import-1, import-2)](bugs/import-1-2-folder-becomes-inbox.md)
- [A copied Maildir was imported with the copy's date (import-3)](bugs/import-3-copy-resets-dates.md)
- [Restoring one folder brought back mail that had moved (import-4)](bugs/import-4-folder-restore-misfiles-moved-mail.md)
- [An import activated a script that Dovecot did not run (sieve-2)](bugs/import-activated-wrong-script.md)
- [An import lost the subscription of a folder named " "](bugs/import-loses-blank-subscription.md)
- [An earlier notice kept the subjects of a cancelled import](bugs/import-notice.md)
- [An exported email with a date in the year 10000 could not be imported](bugs/import-year-10000.md)
- [importer-1: cancelling an import removes an email that a later import has in two folders](bugs/importer-1-cancelled-import-loses-email-of-two-folders.md)
- [importer-2: `alias list` fails during a rolling upgrade](bugs/importer-2-alias-list-fails-during-upgrade.md)
- [importer-3: cancelling an import a second time returns a cancelled upload](bugs/importer-3-repeated-cancellation-returns-cancelled-upload.md)
- [Four results of the rules that had become limits (keeps-less, first-home, lost-intent, undo-order)](bugs/keeps-less-first-home-lost-intent-undo-order.md)
- [Discarded and moved replicas erased the last copy of mail (kept-1 to kept-5, discard-1)](bugs/kept-1-to-5-discarded-replicas.md)
- [L1: misfiled mail in a trash folder was lost when that folder was emptied after the cutover](bugs/L1-trash-folder-of-a-mail-program.md)
- [L10: after an upgrade, undos still applied the earlier release's rules](bugs/L10-commit-under-earlier-rules.md)
- [L11: the library counts a configuration entry's write in a later term](bugs/L11-outdated-configuration-callback.md)
- [L12: unread mail in a translated Gmail export was imported as read](bugs/L12-translated-gmail-labels.md)
- [L3, L4, H10 and H2: a replica cannot tell a restored disk from a current one](bugs/L3-L4-H10-H2-restored-or-current-disk.md)
- [L3, L4, replication-1, snapshot-1: the backup or a front-end shows a restore that no replica can](bugs/L3-L4-replication-1-backup-shows-a-restore.md)
- [L3: two emptied disks lose mail without a warning](bugs/L3-two-emptied-disks.md)
- [A replica and its copy outvoted the correct one (L5)](bugs/L5-copy-outvotes-correct-replica.md)
- [L5: an error that all replicas share was served](bugs/L5-error-in-all-replicas.md)
- [L7, L8, W7: transactions that two senders mean differently (partly fixed)](bugs/L7-L8-W7-ambiguous-transactions.md)
- [Writes to retired UIDs got OK without effect (L9, expired-uid)](bugs/L9-expired-uid-writes-without-effect.md)
- [A queued move skipped a retired UID inside its range (L9)](bugs/L9-retired-uid-inside-a-range.md)
- [Writes by UID range missed retired UIDs silently (L9, W6, imap-9, races-13)](bugs/L9-W6-imap-9-races-13-stale-ranges.md)
- [Ranges that skipped a retired UID, or named one that the client knew to be gone (L9, witness-5)](bugs/L9-witness-5-open-ranges-and-earlier-listings.md)
- [A rescan hid a later milter's fields, and ManageSieve denied a change that may have applied](bugs/later-milter-and-managesieve-outcome.md)
- [leader-1: a follower with a full disk kept moves between other nodes from ending](bugs/leader-1-full-follower-blocks-moves.md)
- [Leads about the undo rules and IMAP, and three weak checks](bugs/leads-of-the-undo-rules.md)
- [`mailbox restore` ignored the repairs in force (ledger-4, rewind-3, -4, -7, restore-one, web-16, web-23, tools-7, stress-11, lead 10)](bugs/ledger-4-restore-ignores-repairs.md)
- [ledger-5: a recovered shard repeated a staged commit before the paused commit that it waited for](bugs/ledger-5-catch-up-awaits-paused-commit-after-stage.md)
- [ledger-6: an incident's range omitted versions shorter than a bucket](bugs/ledger-6-incident-omits-brief-versions.md)
- [ledger-7: an IMAP write during an undo took two deadlines](bugs/ledger-7-imap-write-takes-two-deadlines.md)
- [limits-1, limits-9, limits-3, limits-4, H7: parsers used more memory than was reserved](bugs/limits-1-limits-9-limits-3-limits-4-H7-parser-memory.md)
- [limits-10, H5, limits-11: large cutovers ended nodes or could not commit](bugs/limits-10-H5-limits-11-large-cutovers.md)
- [Four searches froze a front-end (limits-12)](bugs/limits-12-header-search-never-yields.md)
- [limits-14, clients-3: TLS errors logged passwords, and a failed reload was final](bugs/limits-14-clients-3-tls-errors.md)
- [limits-15, limits-5: trace responses and SMTP envelopes were outside the memory budget](bugs/limits-15-limits-5-unreserved-responses-and-envelopes.md)
- [A session worked again after its mailbox's deletion was undone (limits-16)](bugs/limits-16-session-resumes-after-restore.md)
- [A notice had a malformed date for a message from before 1970](bugs/limits-17-notice-date-before-1970.md)
- [One user's ended IDLE commands blocked a front-end (limits-2)](bugs/limits-2-abandoned-watches.md)
- [Unfinished IMAP commands ended a front-end (limits-6)](bugs/limits-6-unfinished-commands.md)
- [Spool files of chunked downloads never expired (limits-7)](bugs/limits-7-section-cache-never-expires.md)
- [Revoked sessions stayed open and locked the owner out (limits-8)](bugs/limits-8-revoked-sessions.md)
- [locale-1: errors were classified by translated text](bugs/locale-1-translated-error-text.md)
- [login-1, login-2: faults in the fixes of S9 and W17](bugs/login-1-2-password-batch-and-recipient-spelling.md)
- [A lost chunk of an unpublished upload, and a moved body in the backup](bugs/lost-values-of-uploads-and-compactions.md)
- [mail-2: sessions from before a rehash did not count towards the session limit](bugs/mail-2-rehash-resets-session-limit.md)
- [A restore or an unfinished import gave known UIDs to other mail (manual-1)](bugs/manual-1-restore-reuses-uids.md)
- [The backup of a reused address mixed two users' mail (manual-2)](bugs/manual-2-backup-of-reused-address.md)
- [A restore from an interrupted export exited with 0 (manual-3)](bugs/manual-3-unfinished-export.md)
- [An export overwrote another server's UID lists (manual-4)](bugs/manual-4-export-into-foreign-maildir.md)
- [`cluster add-node --zone` was acknowledged without effect (manual-5)](bugs/manual-5-added-zone-is-reverted.md)
- [A node that was added by another address got no replica (manual-6)](bugs/manual-6-added-address-is-not-advertised.md)
- [Two replicas that stop just after their group's creation count as emptied (marker-1)](bugs/marker-1-stop-precedes-tick.md)
- [Two loops without an end in the cluster's membership](bugs/membership-loops.md)
- [meter-1 to meter-5: gaps in the first fixes of slow filters](bugs/meter-1-5-gaps-in-the-filter-limits.md)
- [migrate-1: an export of 0.4.0 was imported without its script](bugs/migrate-1-export-restores-without-script.md)
- [migrate-2: `alias list` fails while every storage node runs 0.4.0](bugs/migrate-2-alias-list-needs-an-upgraded-node.md)
- [Two UIDs of one message in different requests (model-1, proof-1)](bugs/model-1-ranges-beyond-one-request.md)
- [A retired UID shadowed the same message's live UID (model-1)](bugs/model-1-retired-uid-shadows-live-uid.md)
- [A group's unprotected message, and two faults of retired UIDs (model-1 to model-4)](bugs/model-1-to-4-groups-and-retired-uids.md)
- [A purge's dry run counted mail that returns instead (model-5)](bugs/model-5-dry-run-counts-returning-mail.md)
- [A return to INBOX outlasts the revert of its repair (model-6)](bugs/model-6-return-outlasts-revert.md)
- [A move by COPY ended differently from a MOVE (model-copy)](bugs/model-copy.md)
- [A start erased a database that did not open (open-1)](bugs/open-1-corrupt-database-is-erased.md)
- [An export omitted mail that moved during the run (operator-1)](bugs/operator-1-export-omits-moved-mail.md)
- [Alerts stayed silent in the outages that they name](bugs/operator-10-11-silent-alerts.md)
- [An export damaged or littered its directory (operator-12, B10)](bugs/operator-12-B10-export-directory.md)
- [A sender's header field marked imported mail as deleted (operator-13)](bugs/operator-13-sender-field-marks-deleted.md)
- [Refused account changes were partly applied or audited](bugs/operator-14-16-refused-account-changes.md)
- [A message import applied twice, and was not audited (operator-15, races-15, S1)](bugs/operator-15-races-15-S1-message-import-route.md)
- [operator-17: a new front-end makes old and new replicas diverge](bugs/operator-17-new-front-end-diverges-replicas.md)
- [A restore duplicated mail that had moved (operator-2, tools-5)](bugs/operator-2-tools-5-restore-duplicates-mail.md)
- [An import reused UIDs, or left none (operator-3, races-8)](bugs/operator-3-races-8-imported-uids.md)
- [Export and import changed bytes, keywords and dates (operator-4, operator-7, races-14, L12)](bugs/operator-4-7-races-14-L12-round-trip-changes-mail.md)
- [operator-5 and operator-20: commands that an upgrade must refuse](bugs/operator-5-operator-20-commands-during-an-upgrade.md)
- [An import skipped mail with status 0 (operator-6, races-4, races-9, tools-3)](bugs/operator-6-races-4-9-tools-3-import-skips-mail.md)
- [operator-8: the documented upgrade loop stops all front-ends at once](bugs/operator-8-upgrade-loop-stops-all-front-ends.md)
- [`MailrewindUndoBlocked` stayed silent while an undo waited for a shard](bugs/operator-9-blocked-undo-alert.md)
- [A commit applied a colleague's repair (ops-1)](bugs/ops-1-commit-takes-other-repair.md)
- [Leads from the tests of the operator's tools and the clients](bugs/ops-1-to-6-operator-tools.md)
- [An mbox import from a pipe imported nothing (ops-2)](bugs/ops-2-mbox-from-pipe.md)
- [A restore from an incomplete backup exited with 0 (ops-3)](bugs/ops-3-incomplete-backup.md)
- [An export accepted another mailbox's directory (ops-4)](bugs/ops-4-export-mixes-mailboxes.md)
- [The leader's log omitted audit entries (ops-5)](bugs/ops-5-node-log-omits-audit-entries.md)
- [Two alerts missed what preceded the first scrape (ops-6)](bugs/ops-6-alert-misses-first-scrape.md)
- [outbox-1, ledger-2: a hijacker's replies were sent after the undo](bugs/outbox-1-replies-compared-without-content.md)
- [outbox-11: after a repair, a user with 64 scripts could replace none](bugs/outbox-11-repair-blocks-script-edits.md)
- [outbox-2, outbox-5, ledger-1, ledger-3, restore-outbox: unsent mail reached INBOX on the wrong timelines](bugs/outbox-2-5-unsent-mail-ignores-timeline.md)
- [outbox-3, lead 12: a deleted mailbox kept forwarding](bugs/outbox-3-deleted-mailbox-keeps-forwarding.md)
- [outbox-4, outbox-12: a revert used the wrong script](bugs/outbox-4-12-revert-of-user-filter.md)
- [A repair discarded mail on rescored fields, or on damaged bytes (outbox-6, L5)](bugs/outbox-6-L5-unfounded-discards.md)
- [outbox-8, outbox-10, lead 13, assumptions-2, assumptions-4, plain-relay: the SMTP client departed from the RFCs](bugs/outbox-8-10-smtp-client.md)
- [outbox-9, assumptions-3, assumptions-9: a user's script gave the wrong result](bugs/outbox-9-assumptions-3-9-script-results.md)
- [oversized and omitted-shard: history expired before it was repaired](bugs/oversized-omitted-shard-history-expires.md)
- [pace-1: a commit that continues under an upgraded leader loses its totals](bugs/pace-1-totals-lost-during-an-upgrade.md)
- [pace-2: the window of cutover commands fills a slow link](bugs/pace-2-cutover-window-fills-a-slow-link.md)
- [A paged COPY that meets a deleted folder or a full disk](bugs/paged-copy-deleted-folders-and-full-disks.md)
- [A COPY of at most 500 messages stayed partial after a short outage (pages-1)](bugs/pages-1-short-copy-is-partial.md)
- [Defects of the paging and forwarding fixes (paging-1 to paging-6)](bugs/paging-1-to-6-review-of-the-imap-fixes.md)
- [Forwarded writes and sibling copies around a pending return (pending-1 to pending-6)](bugs/pending-1-to-6-forwarded-returns.md)
- [Deleted misfiled mail returned without need (pending-2 to pending-4)](bugs/pending-2-3-4-surplus-returns.md)
- [A node with an old topology recovered a shard that had a leader (placement-2)](bugs/placement-2-outdated-node-recovers-serving-shard.md)
- [A shard's last replica cannot be recovered once the topology omits it (placement-3)](bugs/placement-3-unplaced-last-replica.md)
- [Nodes whose addition was lost kept serving the lost history (placement-4)](bugs/placement-4-added-nodes-serve-lost-history.md)
- [postfix-1, host-8: the manual's Postfix settings were never run as a whole](bugs/postfix-1-host-8-postfix-recipe.md)
- [preview: a commit could differ from its preview without saying so](bugs/preview-commit-differs-silently.md)
- [Two UIDs of one message in different pages (proof-1, proof-2)](bugs/proof-1-2-one-message-in-two-pages.md)
- [A discarded replica omits purged mail that is older than the retention window (proof-3)](bugs/proof-3-old-purged-mail-is-not-kept.md)
- [proof-4: conflicting replicas pass for an intact majority](bugs/proof-4-conflicting-majority-is-not-lossy.md)
- [proof-5: UIDVALIDITY falls when a forced recovery is lost with its survivor](bugs/proof-5-unwitnessed-renewal.md)
- [Two false alarms of UndoPropertyTest](bugs/property-test-false-alarms.md)
- [Waiting commands were paced as if they computed (protocols-1, protocols-7)](bugs/protocols-1-7-waits-count-as-processor-time.md)
- [One-byte TLS records filled the heap, and quotes were dropped (protocols-10, protocols-12)](bugs/protocols-10-12-small-records-and-quoted-dots.md)
- [protocols-11: a rescan posted the sender that Postfix had rewritten](bugs/protocols-11-rescan-posts-rewritten-sender.md)
- [One user's sessions took or escaped the memory budget (protocols-3, protocols-4, H9)](bugs/protocols-3-4-H9-session-memory.md)
- [BODYSTRUCTURE of a nested email stalled a front-end (protocols-5)](bugs/protocols-5-nested-line-counts.md)
- [protocols-6: small emails to many recipients ended a front-end during an outage](bugs/protocols-6-inline-copies.md)
- [The filter's memory limit refused too much, and without a reply (protocols-8, protocols-9)](bugs/protocols-8-9-filter-memory.md)
- [quorum-1 and quorum-7: leadership goes to a node that cannot serve](bugs/quorum-1-quorum-7-hand-overs.md)
- [quorum-2, quorum-8, record-6 and H3: failure is judged by heartbeats and constants](bugs/quorum-2-quorum-8-H3-failure-detection.md)
- [quorum-3, assumptions-1, stress-12: one user or shard delayed all outgoing mail](bugs/quorum-3-one-user-delays-outgoing-mail.md)
- [quorum-5, quorum-9, relay-heartbeat and full-5: one cut link misleads the cluster](bugs/quorum-5-quorum-9-cut-links.md)
- [quorum-6, record-4: kept data omitted or misfiled mail](bugs/quorum-6-record-4-kept-data-omits-mail.md)
- [quota-1: a retry got 452 from the mailbox that it had filled](bugs/quota-1-retry-refused-by-its-own-copy.md)
- [Each page of a command found its folder by name again (races-1, races-5)](bugs/races-1-races-5-pages-follow-a-name.md)
- [A long follow-up notice was lost with a mailbox deletion that was cancelled (races-11)](bugs/races-11-follow-up-lost-with-mailbox.md)
- [One SEARCH answered from both sides of a cutover (races-6)](bugs/races-6-search-mixes-timelines.md)
- [Results that stay, because their fixes lose mail (read-returns, import-repeat, duplicate-1)](bugs/read-returns-import-repeat-fixes-that-lose-mail.md)
- [Cancelling an import removes the original of an uploaded copy (reader-1)](bugs/reader-1-cancelled-import-loses-original-of-upload.md)
- [Cancelling an import brings back an intruder's cancelled writes (reader-2)](bugs/reader-2-cancelled-import-repeats-cancelled-writes.md)
- [reader-3: cancelling an import switched off a script that a later import had too](bugs/reader-3-cancelled-import-deactivates-confirmed-script.md)
- [Cancelling an import brings back an email that the owner has read and deleted (reader-4)](bugs/reader-4-cancelled-import-returns-deleted-email.md)
- [A fast clock at a recovery emptied later undos (rebuild-1)](bugs/rebuild-1-fast-clock-at-recovery.md)
- [Two emptied nodes of 0.2.0 elected a stale replica (rebuild-2)](bugs/rebuild-2-emptied-old-nodes.md)
- [A coordinator leader of 0.2.0 ended the skipping of lost numbers (rebuild-3)](bugs/rebuild-3-old-coordinator-leader.md)
- [An undo to an adopted filter cannot cancel a later operation (rebuild-4)](bugs/rebuild-4-adopted-filter-refuses-operation.md)
- [recheck-1, -2 and -3: wrong answers that later fixes introduced](bugs/recheck-1-2-3-side-effects-of-later-fixes.md)
- [An adopted commit omitted a recovered shard (record-1)](bugs/record-1-adopted-commit-omits-shard.md)
- [A repeated `--user-filter` commit installed no script (record-1)](bugs/record-1-repeated-commit-installs-no-script.md)
- [A clock dispute outlasted the node with the wrong clock (record-2)](bugs/record-2-dispute-outlasts-wrong-clock.md)
- [An adopted commit had the report of a replaced repair (record-3)](bugs/record-3-adopted-commit-report.md)
- [A purge that the coordinator lost could not be cancelled (record-4)](bugs/record-4-lost-purge.md)
- [An adopted commit cancelled later writes (record-5)](bugs/record-5-adopted-commit-cancels-later-writes.md)
- [The feature level rose past a running front-end of the old release (record-6)](bugs/record-6-level-rises-past-running-frontend.md)
- [record-7: an import reactivated a hijacker's forward](bugs/record-7-import-reactivates-cancelled-script.md)
- [recovery-1: re-created replicas elect an outdated node](bugs/recovery-1-recreated-replicas.md)
- [recovery-5 and storage-7: nearly full disks stopped reads](bugs/recovery-5-storage-7-full-disks.md)
- [A reinstated notice lost `$UndoNotice`](bugs/reinstated-notice-loses-keyword.md)
- [relay-1: a relay's connection limit cut a node to 10 emails per second](bugs/relay-1-connection-limit-stalls-outbox.md)
- [relay-3, relay-4: an undo returned a refused forward that the user had deleted](bugs/relay-3-4-fallback-message-differs-by-timeline.md)
- [mtu-reelection: a node that could not replicate won one election after another](bugs/repeated-election-without-replication.md)
- [A retry of an adopted commit blocked all undos (replay-1)](bugs/replay-1-retried-adopted-commit.md)
- [Misfiled mail was lost or doubled around its pending return (replay-2 to replay-7)](bugs/replay-2-to-7-pending-returns.md)
- [Each flag write visited every copy of its email (replay-family, guard-2)](bugs/replay-family-guard-2-flag-writes.md)
- [replication-1 and recovery-4: a restored sole voter asks nobody](bugs/replication-1-recovery-4-restored-sole-voter.md)
- [replication-10: discovery fails once the initial nodes are replaced](bugs/replication-10-retired-seeds.md)
- [replication-11, recovery-6 and L4: one history overwrites another](bugs/replication-11-recovery-6-L4-conflicting-histories.md)
- [replication-2: a lagging voter deadlocks a restarted shard](bugs/replication-2-lagging-voter.md)
- [replication-3 and replication-9: recovery ignores what a database has applied](bugs/replication-3-replication-9-applied-commands.md)
- [replication-4 and recovery-7: `cluster resume` trusts a log that has lost its end](bugs/replication-4-recovery-7-damaged-log-tail.md)
- [A downloaded checkpoint was never deleted (replication-5)](bugs/replication-5-downloaded-checkpoint-stays.md)
- [Full disks went unreported and stopped shards (replication-6, operator-18, operator-19, recovery-9)](bugs/replication-6-operator-18-19-recovery-9-full-disks.md)
- [replication-7 and recovery-10: a node that cannot serve reports ready](bugs/replication-7-recovery-10-false-readiness.md)
- [replication-8 and recovery-8: a leader change during an install starts a loop](bugs/replication-8-recovery-8-install-loop.md)
- [A mailbox's report omitted scripts and outgoing mail](bugs/report-omits-scripts.md)
- [reports-1, reports-2, reports-3, assumptions-13: mailboxes and subjects were handled by patterns](bugs/reports-1-3-addresses-by-pattern.md)
- [Commands gave wrong answers, or succeeded without effect (reports-4, reports-9, outbox-7, outbox-13, upgrade-6, audit-1, silent-scope)](bugs/reports-4-9-outbox-7-13-upgrade-6-audit-1-silent-scope.md)
- [reports-6, -7, -8: ordinary backup settings were refused, or ended with a stack trace](bugs/reports-6-7-8-backup-settings.md)
- [A rescan logged text of an email's header](bugs/rescan-logs-header-text.md)
- [A rescore gave other scores than a scan](bugs/rescore-differs-from-scan.md)
- [Faults in the fixes of upgrade-7 and witness-8 (restart-1, restart-2), and two leads](bugs/restart-1-2-faults-of-two-fixes.md)
- [restart-1: a disk that filled while another voter was demoted stopped the shard](bugs/restart-1-full-voter-blocks-promotion.md)
- [restart-1: `mailbox restore` refuses a helpdesk token](bugs/restart-1-helpdesk-restore.md)
- [restart-2: `backup status` keeps a gap after a damaged log batch is repaired](bugs/restart-2-repaired-log-batch.md)
- [restart-3: an incident's command omits a weaker fault next to a stronger one](bugs/restart-3-weaker-adjacent-fault.md)
- [Restoring expunged mail by a time range removed sent mail](bugs/restore-by-cancelled-range.md)
- [A restore competed with a mail program's junk filter](bugs/restore-competes-with-client-filter.md)
- [Four leads on restores and upgrades](bugs/restore-leads-undo-helpdesk-and-restart.md)
- [A restore never ended in a mailbox of over 200,000 messages](bugs/restore-never-ends-in-large-mailbox.md)
- [A restore gave identical emails the wrong dates](bugs/restore-swaps-dates-of-identical-emails.md)
- [A retry got 452 from the mailbox that its first attempt had filled](bugs/retry-refused-by-its-own-copy.md)
- [A revert took returned mail that the user had seen](bugs/returned-mail-is-not-shown-again.md)
- [A family depended on what one replay had read (rewind-1, -2, -5, -6, edition-live, same-second)](bugs/rewind-1-2-5-6-families-depend-on-the-replay.md)
- [An undo removed mail that the user had read, because another edition existed (rewind-8)](bugs/rewind-8-shown-bytes-are-removed.md)
- [Four faults in the first fixes of restores, imports and discards (rules-1 to rules-4)](bugs/rules-1-to-4-timeline-of-restores-and-earlier-undos.md)
- [rules-1 to rules-5: gaps and regressions in the first fixes of rules version 3](bugs/rules-1-to-5-gaps-of-version-3.md)
- [A restore returned what an undo would remove, reordered mail, or ran out of memory (rules-2, rules-6, runbook2-10)](bugs/rules-2-6-restore-after-undo-and-large-restores.md)
- [A live write and its replay saw different families (rules-5, family-slice)](bugs/rules-5-family-slice-live-and-replayed-families.md)
- [Returning nodes brought a higher topology epoch (runbook-1)](bugs/runbook-1-returning-topology.md)
- [Discarded replicas erased mail that the survivor lacked (runbook-2, runbook-3)](bugs/runbook-2-3-kept-mail-is-guessed.md)
- [A commit applied a colleague's next undo from the console (runbook-4)](bugs/runbook-4-commit-takes-console-undo.md)
- [Three imports that misfiled or omitted mail (runbook-5, runbook-6, runbook-7)](bugs/runbook-5-6-7-imports.md)
- [runbook2-1: An ended incident's command leaves the last misfiled mail discarded](bugs/runbook2-1-incident-range-ends-early.md)
- [An incident's command left mail discarded (runbook2-1, -3, -4, -7, -8), and three smaller faults (-2, -5, -9)](bugs/runbook2-1-to-5-incident-commands.md)
- [runbook2-10: Two restores at once return an email twice](bugs/runbook2-10-concurrent-restores.md)
- [runbook2-2: A local cluster does not serve after its first storage nodes are replaced](bugs/runbook2-2-local-cluster-loses-seeds.md)
- [runbook2-3: A second fault within an hour removes the first incident](bugs/runbook2-3-second-fault-hides-incident.md)
- [runbook2-4: An incident blames a later edit of the faulty filter](bugs/runbook2-4-incident-blames-later-edit.md)
- [runbook2-5: An incident of a symbol's weight has the wrong end after a third value](bugs/runbook2-5-weight-incident-end.md)
- [runbook2-6: `undo report --unchanged` silently ends early if another undo runs meanwhile](bugs/runbook2-6-unchanged-listing-switches-undo.md)
- [runbook2-7: The incident of a faulty repair rewinds only to its commit](bugs/runbook2-7-incident-of-a-faulty-repair.md)
- [runbook2-8: An incident takes the filter that ended it for its cause](bugs/runbook2-8-incident-blames-its-correction.md)
- [runbook2-9: The console keeps the rescan of the incident that was prepared before](bugs/runbook2-9-console-mixes-two-incidents.md)
- [S2: guesses from many addresses were not throttled](bugs/S2-distributed-guessing.md)
- [S2: one client tries another password on each of many logins](bugs/S2-guesses-on-many-logins.md)
- [Limits of read-only tokens and of the coordinator's records (S4, S5)](bugs/S4-S5-token-and-record-limits.md)
- [S6: a sender could give mail the header field of an undo notice](bugs/S6-sender-imitates-notice.md)
- [S8: deleted mail can stay beyond the erasure bound (a limit)](bugs/S8-erasure-has-exceptions.md)
- [Limits of erasure and of damage detection that stay open (S8, W11, W18)](bugs/S8-W11-W18-open-limits-of-storage.md)
- [S9: imported weak password hashes stayed weak](bugs/S9-weak-components.md)
- [A retry to a full mailbox's second name gets 452 (salt-1)](bugs/salt-1-retry-to-second-name.md)
- [A node of 0.2.0 led a recovered shard and reused UIDs (salvage-1)](bugs/salvage-1-old-peer-leads-recovered-shard.md)
- [A salvage dropped bodies that the checkpoint or the log held (salvage-2)](bugs/salvage-2-salvage-drops-intact-bodies.md)
- [A lost snapshot or filter got too late a position (salvage-3)](bugs/salvage-3-lost-point-follows-later-writes.md)
- [A new snapshot hid a lost one from a recovered coordinator (salvage-4)](bugs/salvage-4-new-snapshot-hides-lost-snapshot.md)
- [An undo that an adoption aborted kept its history pinned (salvage-5)](bugs/salvage-5-adoption-abort-pins-history.md)
- [An undo to an adopted snapshot could not cancel a later operation (salvage-6)](bugs/salvage-6-adopted-snapshot-refuses-operation.md)
- [A salvage trusted a MANIFEST that was cut at the end of a record (salvage-7)](bugs/salvage-7-truncated-manifest-is-trusted.md)
- [A salvage or a discard dropped readable mail](bugs/salvage-full-disk-drops-mail.md)
- [scale-1: a rescanned score of 16 of 20 counted as 100%](bugs/scale-1-rescan-uses-old-spam-scale.md)
- [scan-1: rspamd skipped checks above the spam threshold](bugs/scan-1-truncated-scans.md)
- [The check of an undo's scope was slow, and needed every named shard](bugs/scope-check-of-an-undo.md)
- [A search's MODSEQs were outside the memory budget](bugs/search-modseqs-outside-budget.md)
- [A second restore returned discarded phishing to INBOX](bugs/second-restore-returns-discarded-mail-to-inbox.md)
- [Evicted replay segments were not rebuilt (segment-eviction)](bugs/segment-eviction.md)
- [sender-1: a rescore misses a changed value in a downloaded map](bugs/sender-1-rescore-ignores-map-values.md)
- [sender-2: a rescore keeps a field that a rule derived from the faulty score](bugs/sender-2-rescore-keeps-field-of-score.md)
- [sender-3: a new email gets the `currentdate` verdict of an earlier one](bugs/sender-3-new-email-gets-earlier-time.md)
- [sender-4: two slow scripts without a copy never accept an email during an undo](bugs/sender-4-two-slow-forwarders.md)
- [serve-1: over SMTP, a partly refused email got no reply on its retries](bugs/serve-1-partial-refusal-never-finishes.md)
- [serve-2: a rehash ended a session that had logged in during an upgrade](bugs/serve-2-rehash-ends-session.md)
- [session-1, W17: only the sample could show that a rescore differed from a scan](bugs/session-1-rescore-ignores-rule-file.md)
- [session-2: a queued UID range is dropped on a connection that was never told of its last UID](bugs/session-2-range-of-unannounced-uids.md)
- [session-3: `undo verify` fails after the forward of a sender's repeat is refused](bugs/session-3-refused-forward-of-repeat.md)
- [session-4: Postfix refuses all mail for an address with the Armenian letter U+0587](bugs/session-4-postfix-refuses-armenian-address.md)
- [session-5: a rescan's late forward is sent as spam](bugs/session-5-late-forward-keeps-spam-field.md)
- [An IMAP4rev2 client could not delete a repaired folder that it had opened (session-6)](bugs/session-6-opened-folder-refuses-deletion.md)
- [shared-damage and record-2: one damaged email stops its shard](bugs/shared-damage-placeholder.md)
- [Repeated `DAMAGED_BODIES` faults destroy every copy of a body, and its shard stops](bugs/shared-damage.md)
- [`sieve get` escaped line breaks (sieve-1)](bugs/sieve-get-escaped-line-breaks.md)
- [single-copy: a lossy recovery kept mail, but no other lost write](bugs/single-copy-kept-changes.md)
- [small-undo: the undo of one mailbox waited for a cluster-wide commit](bugs/small-undo-waits-for-wide-commit.md)
- [snapshot-1, L3, L4 and replication-1: further evidence of a restore](bugs/snapshot-1-L3-L4-further-evidence-of-a-restore.md)
- [snapshot-1: a process that resumes from a memory snapshot](bugs/snapshot-1-resumed-process.md)
- [space-1, space-2 and space-3: the retention budget and an operator's purges and deletions](bugs/space-1-2-3-retention-budget-and-operations.md)
- [spamtest-1: a score of 16 of 20 counted as 100%](bugs/spamtest-1-asterisks-ignore-threshold.md)
- [spool-1: over SMTP, a nearly full mailbox kept an email's other recipients deferred](bugs/spool-1-full-mailbox-defers-others.md)
- [An import that continued past the quota lost UIDs (spool-2)](bugs/spool-2-import-past-quota-loses-uids.md)
- [Two fixes for large headers went too far (spool-3, spool-4)](bugs/spool-3-4-large-headers.md)
- [A stage never caught up with its mailbox's writes](bugs/stage-never-catches-up.md)
- [Requests and replays beside a stage](bugs/stages-1-2-3-neighbours-of-a-stage.md)
- [stale-password: a lossy recovery silently reopens accounts](bugs/stale-password.md)
- [A stale upload ended a guard](bugs/stale-upload-ends-guard.md)
- [storage-1: the horizon passed an open undo's rewind time](bugs/storage-1-horizon-passes-open-undo.md)
- [A checkpoint certified damaged bytes (storage-2 to -5, recovery-2, recovery-3)](bugs/storage-2-3-4-5-recovery-2-3-checkpoint-certifies-damage.md)
- [A compaction exhausted a low disk (storage-6)](bugs/storage-6-compaction-exhausts-disk.md)
- [storage-7 again: a hand-over on full disks stopped reads](bugs/storage-7-hand-over-on-full-disks.md)
- [A repeated email outlived the erasure bound (storage-8)](bugs/storage-8-unused-upload-outlives-erasure.md)
- [store-1 to store-6: the first version of backup format 2](bugs/store-1-to-6-backup-format-2.md)
- [A script that release 0.2.0 had stored no longer compiled](bugs/stored-regex-depth.md)
- [stress-1, stress-5, stress-9, lead 14: compiled filters ended storage nodes](bugs/stress-1-5-9-compiled-filters.md)
- [stress-2, stress-3: parts of a script's run were not metered](bugs/stress-2-3-unmetered-runs.md)
- [stress-3, stress-4, stress-7, slow-filter: slow scripts delayed everyone, and their own mail for ever](bugs/stress-3-4-7-slow-scripts.md)
- [stress-6, record-5: a low disk stopped the backup, and a full one stopped reads](bugs/stress-6-record-5-low-disk-checkpoints.md)
- [stress-8: replaced scripts escaped the retention budget](bugs/stress-8-filter-rows-escape-budget.md)
- [stuck-commit: a commit that waited for a stopped shard could not be reverted](bugs/stuck-commit-cannot-be-reverted.md)
- [Open undos filled the heap with family tries (swift-1)](bugs/swift-1-tries-fill-heap.md)
- [sync-1: data that only the page cache holds passes for durable](bugs/sync-1-page-cache-after-failed-sync.md)
- [After an unrelated undo, a restore takes deleted mail for mail of Junk (timeline-1)](bugs/timeline-1-restore-misfiles-mail-after-unrelated-undo.md)
- [Cancelling an import changed an email that a later import had confirmed (timeline-2, timeline-4, reader-1, reader-2, reader-4)](bugs/timeline-2-4-reader-1-2-confirmed-imports.md)
- [Cancelling an import takes back the owner's changes to a confirmed email (timeline-2)](bugs/timeline-2-cancelled-import-drops-owners-flags.md)
- [A returned folder answered a queued write with OK and no effect (timeline-3)](bugs/timeline-3-returned-folder-drops-forwarded-write.md)
- [Cancelling an import brings back a cancelled upload (timeline-4)](bugs/timeline-4-cancelled-import-returns-cancelled-upload.md)
- [Cancelling an import removed what a later import had confirmed (tools-1)](bugs/tools-1-cancelled-import-removes-confirmed-mail.md)
- [tools-1: a node under another spelling of its address deletes its replicas](bugs/tools-1-changed-address.md)
- [tools-10, tools-11 and tools-12: a forged notice mark, a visible script and ignored parameters](bugs/tools-10-11-12-admin-input-and-access.md)
- [An undo stopped an import too early, and could not stop a purge (tools-6, tools-2)](bugs/tools-2-6-stopping-an-operation.md)
- [tools-2: the disk of an earlier installation passes for current](bugs/tools-2-earlier-installation.md)
- [tools-3, tools-4: a restore repeated a purge, and missed a mailbox's other spelling](bugs/tools-3-4-restore-repeats-operation.md)
- [An import gave folders wrong names (tools-4, tools-6)](bugs/tools-4-6-import-misnames-folders.md)
- [tools-5: an export during a move by COPY held only the source, marked `\Deleted`](bugs/tools-5-export-has-later-flags.md)
- [The admin API ignored some bodies, and `set-password` changed its input](bugs/tools-7-8-unchecked-input.md)
- [A deleted mailbox's aliases delivered to the next owner of its address (tools-8)](bugs/tools-8-aliases-outlive-their-mailbox.md)
- [tools-9: with a stopped shard, an undo refuses snapshots, some cancellations and `--skip`](bugs/tools-9-stopped-shard-blocks-undo-options.md)
- [A returning coordinator deleted a recovered shard (topology-1)](bugs/topology-1-returning-coordinator.md)
- [Gaps in the return of misfiled mail from a user's folder (trash-1 to trash-6)](bugs/trash-1-to-6-return-folders.md)
- [undo-1, delivery-4: a repeat was replayed with the first transaction's header](bugs/undo-1-delivery-4-repeat-header.md)
- [undo-10, undo-11, undo-12, W1: wrong or failing reports of an undo](bugs/undo-10-11-12-W1-undo-reports.md)
- [undo-2: a Message-ID alone made an `APPEND` a copy](bugs/undo-2-append-source.md)
- [undo-3: a second `undo replay` did nothing](bugs/undo-3-repeated-replay-keeps-stale-report.md)
- [undo-4: successive reverts left a reverted filter active](bugs/undo-4-revert-activates-wrong-filter.md)
- [A deletion followed a moved message that it was not meant for (undo-6, imap-6, races-2, races-3, W15)](bugs/undo-6-imap-6-races-2-races-3-W15-forwarded-deletion.md)
- [undo-8: restoring a mailbox hid what the repair removed from it](bugs/undo-8-restored-mailbox-hides-removals.md)
- [undo-9: a rescued message ended twice in INBOX](bugs/undo-9-rescued-message-duplicated.md)
- [`UndoCyclesIT` failed now and then after pending returns](bugs/undo-cycles-test-lacks-returns.md)
- [upgrade-1: values of level 4 reached replicas of 0.3.0](bugs/upgrade-1-level-4-values-in-old-logs.md)
- [upgrade-2, upgrade-7: the new command line reaches a node of an earlier release](bugs/upgrade-2-7-command-line-reaches-old-node.md)
- [Incident detection was silent, or ended incidents that continued (upgrade-3, -4, -5, web-10, web-15)](bugs/upgrade-3-4-5-web-10-15-incident-detection.md)
- [The upgrade test violated SERVICE_RESUMES on a starved machine (open, no change)](bugs/upgrade-test-service-resumes.md)
- [upload-time, B2, stage-bye, leads 7 and 8: writes during an undo miss P6](bugs/upload-time-stage-bye-write-deadline.md)
- [vault-1, stress-10: a hung backup directory disabled the admin ports, and then mail](bugs/vault-1-hung-backup-directory.md)
- [vault-2, vault-8, lead 15, record-3: the backup stopped for good, or without a warning](bugs/vault-2-8-record-3-stopped-backup.md)
- [vault-3, vault-4, vault-10, reports-5: one bad object cost more than its own instants](bugs/vault-3-4-10-lost-backup-objects.md)
- [vault-5, backup-block: a late write or deletion lost a confirmed backup](bugs/vault-5-backup-block-late-requests.md)
- [vault-6, forward-twice: a restore or a lossy recovery repeated forwards](bugs/vault-6-gap-repeats-forwards.md)
- [vault-7: a backup of a quiet shard restored to replicas that never served](bugs/vault-7-restored-quiet-shard.md)
- [A gap shortened the stages that were committed after it (vault-9, quorum-4)](bugs/vault-9-quorum-4-gap-shortens-later-stages.md)
- [verdict-1: a new email is discarded or rejected as of an earlier one's time](bugs/verdict-1-new-email-gets-earlier-discard.md)
- [verdict-2: a rescore keeps the faulty value of a map that was downloaded but not yet loaded](bugs/verdict-2-rescore-keeps-value-of-unloaded-map.md)
- [verify-memory and cutover-caps: limits of very large mailboxes (open)](bugs/verify-memory-and-cutover-caps.md)
- [voter-1: a resumed shard waited without end for an undo that it had refused](bugs/voter-1-catch-up-awaits-refused-undo.md)
- [voter-2: an undo from a snapshot that a stopped shard lacked omitted later mail](bugs/voter-2-pending-snapshot-omits-later-mail.md)
- [Three observations from development (W11, W12, W13)](bugs/W11-W12-W13-unexplained-observations.md)
- [A new coordinator leader did not widen points in time](bugs/W14-new-leader-ignores-clock-skew.md)
- [W16: header padding hid a field from the filter](bugs/W16-header-padding.md)
- [W17: a rescan lacked input that nothing recorded, and trains Bayes](bugs/W17-unrecorded-rescan-input.md)
- [W18: status calls a replica healthy until its damage is read](bugs/W18-unread-damage.md)
- [W19: INTERNALDATE lost its zone, and ENVELOPE omitted addresses](bugs/W19-served-values.md)
- [A mistyped `--cancel-client` committed an empty undo](bugs/W2-unmatched-client.md)
- [`undo commit` could commit a repair that its operator had not seen (W20)](bugs/W20-commit-without-revision.md)
- [Wrong clocks stamped mail (W4, W10)](bugs/W4-W10-wrong-clocks.md)
- [Times from a wrong clock refused valid repairs](bugs/W5-wrong-times-refuse-repairs.md)
- [W8: a deleted copy returned beside its source, a second message went to Junk, and opened mail returned unread](bugs/W8-copies-of-misfiled-mail.md)
- [A recovery reused the identifiers of lost mail, and erased that mail (W9, L6)](bugs/W9-L6-recovery-reuses-identifiers.md)
- [The refusal of web-1 was too wide](bugs/web-1-refusal-was-too-wide.md)
- [The console misreported repairs (web-1 to web-9)](bugs/web-1-to-9-console.md)
- [The console did something else than it showed (web-11 to -14, web-17 to -22, web-24)](bugs/web-11-to-22-console.md)
- [A cutover left a large COPY partial (wire-1)](bugs/wire-1-cutover-interrupts-copy.md)
- [wire-2: a rescan counted an MTA's alias as a second recipient](bugs/wire-2-alias-counts-as-recipient.md)
- [Each sigma spelling of a login had its own guess limit (wire-3)](bugs/wire-3-sigma-spellings-multiply-guesses.md)
- [wire-4: Sieve and SEARCH missed text that spans two UTF-16 encoded words](bugs/wire-4-byte-order-mark-in-encoded-words.md)
- [A password that is not UTF-8 was rejected (wire-5)](bugs/wire-5-password-is-not-utf8.md)
- [wire-6, wire-7: two valid IMAP commands were refused](bugs/wire-6-7-valid-commands-are-refused.md)
- [SIGTERM dropped a running request of the admin API (wire-8)](bugs/wire-8-sigterm-drops-admin-request.md)
- [witness-1: a disk from before a forced recovery served old mail](bugs/witness-1-disk-from-before-recovery.md)
- [witness-3: A repeated import duplicated an email in a mailbox with over 200,000 messages](bugs/witness-3-repeated-import-duplicates-in-large-mailbox.md)
- [witness-6: A Maildir import failed if the home directory could not be listed](bugs/witness-6-import-lists-home-directory.md)
- [witness-8: a damaged log batch of the backup was not replaced](bugs/witness-8-damaged-log-batch.md)
- [witness-drop: a returning replica erases the last copy of acknowledged mail](bugs/witness-drop.md)
- [witness-2, -4, -5, -7: Wrong answers from the state of an IMAP session](bugs/witness-imap-session-state.md)
- [zone-stall: writes waited 2.5 s after a zone was killed in a commit](bugs/zone-stall.md)

## Patches

- [adaptive-transfer-rate.patch](patches/adaptive-transfer-rate.patch)
- [automatic-voter-replacement.patch](patches/automatic-voter-replacement.patch)
- [benchmark-folder-id-cache.patch](patches/benchmark-folder-id-cache.patch)
- [body-read-ahead.patch](patches/body-read-ahead.patch)
- [copy-lost-commands.patch](patches/copy-lost-commands.patch)
- [cutover-prefetch.patch](patches/cutover-prefetch.patch)
- [delivery-ignore-undos-of-0.4.0.patch](patches/delivery-ignore-undos-of-0.4.0.patch)
- [hour-prefixed-keys.patch](patches/hour-prefixed-keys.patch)
- [nonblocking-reads.patch](patches/nonblocking-reads.patch)
- [omit-unreadable-table.patch](patches/omit-unreadable-table.patch)
- [ordinary-failures.patch](patches/ordinary-failures.patch)
- [pacer-floor.patch](patches/pacer-floor.patch)
- [recipient-turns.patch](patches/recipient-turns.patch)
- [replication-variants.patch](patches/replication-variants.patch)
- [reversible-return.patch](patches/reversible-return.patch)
- [rules-cancelled-verb-named-images.patch](patches/rules-cancelled-verb-named-images.patch)
- [rules-former-name-and-anonymous-index.patch](patches/rules-former-name-and-anonymous-index.patch)
- [seeded-bugs](patches/seeded-bugs)
- [serving-prototypes.patch](patches/serving-prototypes.patch)
- [shared-keep-verdict.patch](patches/shared-keep-verdict.patch)
- [skip-unaffected-mailboxes.patch](patches/skip-unaffected-mailboxes.patch)
- [store-row-cache.patch](patches/store-row-cache.patch)
- [time-ordered-blobs.patch](patches/time-ordered-blobs.patch)
- [undo-follower-apply-priority.patch](patches/undo-follower-apply-priority.patch)
- [undo-limits.patch](patches/undo-limits.patch)
- [undo-speed-after-0.2.0.patch](patches/undo-speed-after-0.2.0.patch)
- [write-behind.patch](patches/write-behind.patch)
