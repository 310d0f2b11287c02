# Every behaviour change of 0.3.0

The changelog has only what users notice. This is the full list, as released.

## Undo

- `--skip` holds for mailboxes that a follower replays, and refuses an alias or unknown address. A `--cancel-client` that matches no write is refused.
- A sender's repeat is replayed with its own header, and mail that arrives during a commit is replayed.
- `duplicate` and `mailboxexists` see the repaired timeline in rescans, bounded undos and cancellations, and after the cutover. Live, both are
  checked when the delivery applies, which costs one read per test.
- An `APPEND` counts as a copy only of a downloaded message with the same first `Received` field.
- Only `\Seen` directly after a body fetch counts as reading misfiled mail. Mail that was read from a client's cache and deleted now returns, with a notice.
- Moving misfiled mail to `Deleted Items`, `Bin`, `Spam` and the like counts as deleting it. Unopened in a folder of any other name, Archive included, it returns once,
  with a follow-up notice, if it is expunged or purged there after the undo, even on purpose. In a mailbox that has had an undo, a write reads one more row per message.
- A new undo applies the present rules to the mail that it changes, even before an undo of an earlier release. To give an old undo those rules, revert and repeat it.
- Such mail also returns if it was trashed after its undo's revert, if its last message is a cancelled copy, or if it was moved unopened through its old UID.
  A forwarded deletion is skipped once the message's forwarded copy is deleted.
- A deleted or purged copy of misfiled mail no longer returns while a source remains. Mail that was opened after it was marked read returns read.
- Opened misfiled mail stays deleted, also if it has an unopened copy. Emptying a folder passes a pending return to the copy that remains, so cancelling a client
  does not lose that mail. Neither does a copy between a revert and the next repair. A second repair to another folder returns unopened mail that went through Trash after the first.
  `mailbox purge --dry-run` omits mail that would return.
- `undo run` repairs the other mailboxes if one is too large for the heap, lists that one under `oversized_mailboxes`, and exits with 1. A mailbox whose
  `changes.json` would exceed 1.5 GB fails instead of getting an incomplete notice.
- A user who outruns a large cutover has writes admitted at intervals. During an undo, an upload that takes over 1.4 s is refused retryably, so a
  very large email can be deferred until the undo ends or has made no progress for an hour.
- An undo that spans a forced recovery commits only the repair that it names, and ends. `undo verify` says when it was interrupted.
- `storage.retention_budget` counts deleted mailboxes, and keeps every filter change, purge and mailbox deletion undoable for 24 hours, so a shard can exceed
  it by a day's removals. After a purge or deletion it keeps the shard's whole last day. `cluster status` warns of a shortened window, and of an undo that holds history.
- A repair sees header fields beyond 512 KiB of padding. If the tested fields exceed that size, the email keeps its verdict, or goes to INBOX if it was discarded.
  `undo report` lists it with the reason `header-too-large`.
- Cancelling an operation on one mailbox needs no other shard's history.
- A recovered coordinator lists the purges and mailbox deletions that only shards have, so an undo can cancel them. One from before the upgrade has the `kind` `unknown`.
- The commits that it adopts are repeated on every shard, oldest first, with their own reports. The `undo` commands address the first unfinished one. A shard whose
  history has expired is left out, and the undo's `error` names it.
- It lists adopted filters with their original time and the actor `recovery`. One ends a repair's range only if it was set after that repair.
- A lost snapshot or filter version gets the position of the first recovery after it. A snapshot name that is reused before a shard returns marks the new time.
- A commit that began before a lossy recovery changes nothing after it, except deliveries that a replaced filter decided. Reverting an undo that a recovered coordinator adopted restores the earlier filter.
- An undo no longer removes the copy that a user relied on, or leaves a rescued or deleted copy twice in one folder.
- If an undo discards or removes an email, a duplicate that was discarded because of it returns, also outside the repair's range.
- An undo that skipped mailboxes of a cluster-wide purge is in that operation's `incomplete_cancellations` instead of `cancelled_by`.
- Restoring a mailbox lists what the repair removes from it. Successive reverts activate the right filter.
- An open undo's rewind time stays retained on quiet shards. A scoped undo needs the history only on the shards of its mailboxes,
  unless it names a domain and cancels an operation or reverts an undo.
- Just after a coordinator failover, an undo, purge or mailbox deletion waits up to 3 s for the nodes' clock offsets.
- The retention budget reclaims history before a committed undo, and then that undo's span, so its revert expires earlier on a shard that stays over budget.
- A second `undo replay` refreshes the report. A refused `undo repair` leaves the undo open and exits with 1. `undo commit` at a terminal asks unless `--revision` is given.
  After a prompt, nothing is committed if another filter has become active.
- Reports and lists account for skipped mailboxes, work for large diffs, and show the folder that an earlier undo chose. Times from a wrong clock no longer refuse a repair.
- A rescan posts the login, recipient, subject and upstream `X-Spam-*` fields that the milter saw, keeps transactions apart, and follows a
  renamed `spam_header`. An email whose input cannot be rebuilt, as after a rewritten sender or with a Bcc recipient's settings, keeps its verdict and is counted.
  Spam with several recipients therefore stays in INBOX unless two of them are known. Some emails are scanned twice.

## Clients that are behind an undo

- A stale client's `\Deleted` follows a moved message only to complete a move. Otherwise the message stays and the follow-up notice lists it, so that user deletes it again.
- `EXPUNGE` and `CLOSE` follow a moved message only if it was marked under its old UID.
- `COPY` or `MOVE` of a message that a cutover removed gets `NO [EXPUNGEISSUED]`.
- The follow-up notice lists moved messages that a UID range may have meant, with the reason `not-forwarded` in `changes.json`.
  Some of those notices are unneeded.
- Forwarding lasts the whole window after a paused commit. `FETCH BODY[]` works while a cutover refuses writes, and `SEARCH` answers from one timeline.

## Replication and storage

- Replicas that a move has re-created, a restored sole voter and the disk of another installation no longer elect an outdated node.
  Two emptied voters wait for `cluster force-recover` if both of them, or the third, run 0.3.0, and a survivor that restarts before it has peers waits for them or for `cluster resume`.
- What a replica has applied counts in the recovery fence and in the choice of `cluster force-recover`, even if its log has lost it.
- No replica erases acknowledged entries by itself. One whose history conflicts with its leader's leaves service and keeps its data.
- A node keeps its log's position in `/dev/shm`, and replicas store each other's progress, so a restored disk is usually recognized, and `cluster resume`
  refuses it. A one-node cluster starts 3 s later after a reboot or a stop of over 5 minutes.
- After `cluster force-recover` or `cluster resume`, a shard ends its IMAP sessions and gives out no UID or `EMAILID` again. If the plan says `lossy`, its folders
  get new UIDVALIDITY values, so clients download their mail again. A group with a conflicting replica is always `lossy`. Otherwise they skip about a million UIDs. The shard gets lost filters, snapshots and undos again.
- A replica that a recovery discards first writes the mail that its group may lack to Maildirs in `shards/kept`. `cluster status` warns until they are deleted.
  Importing them can return mail that a user has deleted since. Lost mail that was purged or expunged is in `ADDRESS.removed`.
  The replica is erased only after the survivor has verified its copy; until then `cluster status` calls it conflicting. During an upgrade, a moved replica stays on disk until its leader runs 0.3.0.
- After a forced recovery of the coordinator, returning nodes take its topology, and `mailrewind_topology_epoch` restarts at 0. A node whose addition was lost may have to be added again.
  A returning node also learns the topology from members that were added in its absence.
- A moved replica is deleted only once its shard has a leader and every member knows of the move, so a drain waits while another member is down.
- After a full stop, nodes whose clocks disagree defer mail until a third node starts or a clock is corrected.
- While one node is down, a shard survives a process restart of a second, or damage on it. A failed write or sync of the log is retried without a restart.
- `cluster status` compares the coordinator's replicas, and warns of a front-end's full spool.
- A disk that only reads slowly marks its node as slow. The scrub continues after a restart.
- A start no longer deletes a database that does not open. If its checkpoint and log are incomplete, the replica stays out of service until a peer proves a copy. A forced
  recovery salvages the files or keeps them in `shards/kept`, and rebuilds a checkpoint's damaged `MANIFEST`. It takes an unreadable body from the checkpoint
  or the log, which needs space for a further copy of the shard.
- After a restart of all nodes without a reboot, uncommitted entries of one damaged replica no longer stop a shard.
- A salvage or a discard that runs out of disk space or file descriptors drops nothing, and can be repeated.
- During an upgrade, an emptied node of an earlier release counts in an election only after every other voter has reported its data. A shard can therefore wait if its leader fails while such a node catches up.
- Damage to the end of the log and a missing last segment are detected, also after a power loss. That costs a second disk sync per commit.
- Checkpoints, downloads and resets verify their content, so damage on one disk no longer spreads or loops a replica. New bytes are read once
  more. A shard whose replicas all inherited one damaged body under 0.2.0 stops when it is read, until `cluster force-recover`.
- A rebuilt replica and its source cannot outvote the correct replica. Until one comparison pass has agreed, a mismatch only alerts.
- A lagging voter no longer deadlocks a restarted shard, and a leader change no longer stalls a checkpoint's install.
- An emptied node rejoins after the initial nodes were replaced. Creating a cluster of several nodes takes 3 s longer.
- A disk that is already full no longer leads to a demotion that cannot commit, a shard without a leader, or a rebuild on that node.
  A compaction leaves the space that commands need, and a move is redirected if its destination fills up. Unflushed rows, up to 3/8 of `storage.memory`, count
  against `storage.disk_reserve`, so mail is refused that much earlier. `cluster status` warns when a lack of space delays an erasure.
- Neither a downloaded checkpoint nor a sender's repeat keeps deleted mail on disk.
- Old and new replicas no longer diverge when a new front-end writes during an upgrade.

## IMAP, SMTP and filters

- A failed `SELECT` or `EXAMINE` leaves no folder selected, and a failed `SEARCH RETURN (SAVE)` empties `$`. Invalid bytes in folder names and search texts are refused.
- A `RENAME` cannot redirect a large `DELETE`, `COPY` or `MOVE` to another folder.
- `COPY` or `MOVE` by sequence number of an expunged message gets `NO [EXPUNGEISSUED]` and applies nothing. Above 15 messages that costs one more read.
  A large `COPY` that loses a message midway completes, with a warning.
- `CONDSTORE` and `QRESYNC` caches converge after a failed `FETCH`, and after a `STORE` of a new message.
- Concurrent identical emails without `Received` and Message-ID are each stored once. A retry of such mail that names the mailbox differently is stored again.
- Filters and IMAP join RFC 2231 parameters, and decode UTF-7 bodies, padded HTML references and labels such as cp932, cp949 and macintosh.
- `envelope` ignores unneeded quotes in a local part, and counts the null sender as 0. Decoded header values are trimmed. No `body` test holds without a body.
- A verdict with over 256 keywords means INBOX without flags. Domains with U+200C, U+200D or capital Greek sigmas find their mailbox.
- Slow body tests run once per email, for all recipients and retries.
- With a full spool disk, reads of large emails use the heap instead of closing the connection. One mailbox or client gets at most half of the spool, and a stalled
  spool delays only large emails.
- A delivery that exceeds the quota gets 452 after its data. In SMTP with several recipients the connection closes once, and the retry finishes for the
  others on any front-end. For up to 2 hours, that sender's other mail to the nearly full mailbox can be deferred too.
- A sender's retry gets no 452 from the mailbox that its first attempt filled, within 7 days and the retention window. Other mail of that sender and about that size gets
  its 452 after the data, as does all mail to a full mailbox with 10,000 verbs in that time.
- An email gets 552 if a field that the filter tests ends beyond 512 KiB of its header.
- A received header field `X-Mailrewind-NAME` is stored as `X-Mailrewind_NAME`, which breaks a DKIM signature over that field.
- A failover no longer stores mail without `Received` and Message-ID twice, or leaves a large `COPY` partial. Two dots after a bare LF are kept once the sender
  has shown that it does not double them there.
- Filters and `SEARCH` find text that spans two UTF-16 encoded words. `RENAME` to an ancestor's name gets no false `ALREADYEXISTS`, and `APPEND` accepts a leap second.
- A write that names a message's old and present UID uses the present one. A large `COPY` continues if an undo removes one of its messages, and reports its copies if its source folder is deleted.
- `INTERNALDATE` keeps the zone of `APPEND`, also through export and import. `ENVELOPE` has all addresses.

## Limits and security

- Filters, `ENVELOPE`, traces and large cutovers stay within the memory budget. An email that needs over 30% of the heap to filter gets 451.
- Concurrent `RENAME` or `COPY` commands no longer end storage nodes, and a log that holds such entries applies. A mailbox has at most 8 such commands in flight.
- New limits: 5,000 folders or 1 MiB of names per `RENAME`, 10,000 names per `HEADER.FIELDS`, and 64 MiB of compiled keys per new script.
- A `:regex` key with or spanning U+1C80 to U+1C88 no longer hangs a node.
- One user can no longer exhaust a front-end with `IDLE`, unfinished commands or searches. Files of chunked downloads expire.
- Long searches and MIME scans pause after each millisecond, so that they do not delay other sessions.
- Large admin responses and SMTP envelopes are in the memory budget. Admin tokens, read-only queries, metrics and probes have separate permits.
- A filter creates no folder in a mailbox that has 17,000; the mail goes to INBOX.
- Revoked sessions end at any command, also if a mailbox's deletion is undone, and do not count against the owner's limit.
- A `COPY` that has begun completes despite a password change. The session ends at its next command.
- Front-ends share their counts of failed logins. The reply to a wrong password can take 500 ms longer, and a storage node sees 20 bits of its SHA-256.
- Plaintext that is sent to a TLS port is no longer logged. A certificate that failed to load is retried every second.
- Sessions' folder state, small TLS records and the copies of an email to many recipients no longer exhaust a front-end's heap, nor `BINARY` items its memory mappings.
- Password guesses from many addresses share a limit per login. During such an attack, a first login from a new address can get `NO [UNAVAILABLE]`.
- A password that fails on many logins is throttled for new addresses, also where it is right.
- `mailbox create`, `set-password` and `POST /mailboxes` wrap an MD5 or SHA password hash in Argon2id, at the cost of one computation each. A login replaces such a hash with Argon2id, and costs that from then on.
  After the upgrade, storage nodes wrap the hashes of earlier releases on a background thread. The old value stays in a node's files until they are compacted.
- A password is verified as the bytes that the client sends, so an imported hash of one that is not UTF-8 works. All sigma spellings of a login share one limit on guesses.
- A node refuses Raft messages that SOFAJRaft would parse in quadratic time (CVE-2022-3171).
- Small emails take turns on a front-end, so a flood of them no longer delays its other users. A `SEARCH` with `MODSEQ` is in the memory budget.
- The coordinator keeps an `Idempotency-Key` for 24 hours, and refuses over 100,000 commands of one kind in that time. An admin query ends when its client leaves.

## Export, import and administration

- An export holds the mailbox of one instant, or exits with 1. It refuses a deleted mailbox or an alias. Backups gain the files
  `mailrewind-deleted`, `mailrewind-folders`, `mailrewind-removed`, `mailrewind-keywords` and `mailrewind-source`.
- An import no longer skips a file whose name it has seen, an email with `X-IMAP` or an unreadable file. It ignores a sender's `Status`, `X-Status` and `X-Gmail-Labels`.
  An email with the fields of two mail programs gets the flags of both, and `\Deleted` only if both set it.
- An import finds mail that moves on the old server, refuses a pipe, lists a backup's missing files and folders and mail above the quota, reads more mbox dates and Windows file names,
  and recognizes Gmail's labels in eleven languages. In another language, mail stays unread and the status is 1.
- A restore keeps line endings, dates, all keywords and subscriptions, does not duplicate moved mail, and returns the last copies of deleted mail.
- An import of an unfinished export exits with 1.
- New mail gets no UID of an import's source. After a restore, UIDs continue from 2^26 plus 4 for each second since the start of 2026, so the additional messages of a
  newer export get new UIDs if it is imported later. Restoring a folder that was itself restored in the last 24 days gives it a new UIDVALIDITY.
- An import restores an email that a salvage replaced with a placeholder, and a message whose keywords exceed the request line.
- `{MD5.B64}` and `{MD5.HEX}` accept an encoded MD5-crypt hash.
- An imported folder gets a new UIDVALIDITY if its UIDs could be reused or exceed 4,000,000,000.
- Importing one message honours `Idempotency-Key`, is audited, and accepts `previous_source_id`, so an import that 0.2.0 began can be repeated.
- `mailbox create` creates nothing if an address is an alias or deleted. `mailbox set-password` drops a byte order mark, and refuses input that is not UTF-8.
- On SIGTERM a node answers its running admin requests before it stops. It waits up to 3 s for a query and 20 s for a change.
- The refusals of `cluster add-node`, and of a filter during an upgrade from 0.2.0, stay under their `Idempotency-Key`. `cluster status` shows a dash for an absent listener.
- The launcher copes with a locale that is not installed.
- The alerts for a missing coordinator, leaderless shards, deferred deliveries and a blocked undo fire in the outages that they name, a full spool included.
  `CertificateExpiring` covers the whole chain, and `CorruptData` and `CommandFailed` the time before a node's first scrape.
- The leader's log has the audit entries of automatic commits and aborts. `Audit:` lines come from the logger `CoordinatorStateMachine`.
- A repeated import of a large email keeps its first outcome, and every date that `APPEND` accepts can be restored.
- The console says why an oversized mailbox was not repaired, and its Retry keeps the notice's wording.
- `filter test` and the report count a verdict with other flags or further folders as `partly_changed`.
- The console refuses a confirmed commit after a filter change, announces a replacement undo, includes a displayed "until" second, drops an abandoned revert,
  and warns if a reused repair replaces a newer filter. Leaving its page signs out.
