# Independent review

A model that wrote none of the code read all production source of `raft`, `rpc`, `store`, `shard`, `client`,
`coordinator` and `smtp`, and parts of `admin`, `imap`, `security` and `cli`. `model`, `replay`, `sieve`, `mime` and
`bench` got only the automated structure checks. Every finding came from reading; none had shown in a fault run.

## Fixed, most harmful first

| Finding | Fix | Test |
| --- | --- | --- |
| After a log error, a replica restarts without a reset. The coordinator's state is in memory and reports applied index 0, so its log applied a second time on top of it. A command that had been refused, such as a second `undo run`, could then succeed on that replica alone. | A state that reports index 0 is reset before a restart. | `RecoveryTest` |
| A node that was created alone and later lost its disk created the cluster again, empty, while other nodes held the data. | `cluster add-node` requires that its configuration lists the second node. | `PlacementIT` |
| `--revert-undo` left the reverted undo's filter active. | The commit activates the previous filter. | `CommandsTest` |
| A write hold that was refused, during a hand-over or overload, failed its mailbox and so the commit. | It is retried like a proposal. | `CommitFaultTest` |
| A deposed or corrupt leader could report failed mailboxes, which aborts `undo run` although the next leader would succeed. | `blocked` needs a read barrier. | `CommitFaultTest` |
| A mailbox that was skipped after a failed staged cutover kept its open stage, which stops retention from reclaiming its emails. | The end of the commit discards those stages. | `CommitFaultTest` |
| After a forced recovery of the coordinator, numbers were skipped by a separate command. It could come after another command, or never. | Each command carries the recovery epoch of its term. | `CommandsTest` |
| A coordinator that had lost a commit could mark the undo as aborted. | Shards refuse, and the undo shows the error. | `CommitFaultTest` |
| Argon2id used 4 MiB. Concurrent verifications had no memory bound. | 19 MiB and 2 passes, within a quarter of the heap ([passwords](passwords.md)). | `PasswordHashesTest`; none for the bound |
| A purge that a new coordinator leader repeated counted only the repeat's messages. | Each shard stores the operation's total. | `ShardHostTest` |

The `RecoveryTest` case and the four `CommitFaultTest` cases were run without their fixes, and failed.

For the node that was created alone, a grace period before founding was rejected because a partition defeats it, and a
marker file because the data directory is the only place that a node may write. The fix costs one restart of a
single-node cluster. For the revert, refusing was rejected because reverting a wrong repair filter is the option's main
use. Mail delivered between the two undos keeps its verdicts, as rule 1 says.

## Suspected and found correct

- The importer raises UIDNEXT after the messages that have UIDs.
- A paged COPY or MOVE that fails after its first page ends with `BYE`, never `NO`.
- Clock-skew widening. Only its last step had a test; `CoordinatorTest` and `StorageAgentTest` now cover the others.
- Apply reads no clock, randomness or identity-hash order. Storage errors never become a command's result.
- History pins cover staged records, emails that a cutover restores, and reverted undos.

## Assumptions checked against library source

| Library | Assumption | Where |
| --- | --- | --- |
| SOFAJRaft 1.4.1 | A proposal gets `EBUSY`, "Is not leader" or "expected_term" only before it is logged. | `NodeImpl.executeApplyingTasks`; every `EBUSY` in `core` and `storage` |
| | A vote that the storage vetoes is neither requested nor granted. A vetoed *term* is only logged, and stays in memory, so the epoch check depends on the adapter withholding responses. It does. | `electSelf`, `handleRequestVoteRequest`, `stepDown` |
| | Downloaded files, checkpoint metadata and the final rename are synced. `syncMeta` is implied by the default `sync`. | `RemoteFileCopier`, `ProtoBufFile`, `LocalSnapshotStorage`, `RaftOptions` |
| | The applied index advances only after the state machine returns, and `getNodeState` takes no lock. | `FSMCallerImpl.doCommitted`, `NodeImpl` |
| RocksDB (11.9 source; 11.8.1 is used) | The Java checkpoint call flushes memtables, which matters with the WAL off, and syncs its directory. | `rocksjni/checkpoint.cc`, `db_filesnapshot.cc`, `checkpoint_impl.cc` |
| | A flush by the write buffer manager is atomic over the families, and closing flushes unpersisted data. | `db_impl_write.cc`, `db_impl.cc` |
| | Insert hints skip keys shorter than the prefix. They cost about 250 bytes per mailbox and memtable. | `memtable.cc`, `advanced_options.h` |
| Netty 4.2.21 | A write to a closed channel releases its buffer, and a void promise reports failures to the pipeline. | `AbstractChannel`, `VoidChannelPromise` |
| Netty (4.2.8 source) | A decoder that emits nothing reads again despite `autoRead` being off, so `ServerConnection` must skip `channelReadComplete` for back-pressure. It does. | `ByteToMessageDecoder` |

## Structure

Removed four unused methods, gave the checksummed file format one implementation instead of two, moved purge selection
out of `ControlQueries`, and renamed 38 methods to a verb and a noun. The duplicate finder's other matches are Protobuf
declarations, option declarations, accessors and test set-up.

## Left

- A coordinator leader knows no clock offsets for about its first second, so an undo opened then is not widened.
- A verification with failed mailboxes holds the horizon, and overlapping undos form one span. Both are documented.
- A forced recovery reuses the UIDs of lost messages under the same UIDVALIDITY. It is documented.
- `purge --older-than 0s` also removes mail that arrives while it runs or is repeated.
- Inspecting an undo's timelines holds the whole mailbox in a storage node's heap.
- `LocalRaftGroup`, `InMemoryNetwork` and `EmbeddedShard` serve only tests but ship in the main jars. `LiveMailbox` and
  `Stage` are slightly above 400 lines.

# Second review: the protocols, the admin API and migration

Another model that wrote none of the code read all production source of `imap`, `smtp`, `security` and `mime`, the HTTP
layer and the mailbox, delivery and migration routes of `admin`, and the import and export of `cli`. Of the other admin
routes it checked only the access rules.

## Fixed, most harmful first

| Finding | Fix | Test |
| --- | --- | --- |
| Any sender could stop a front-end. Each address field was bounded, but not their number: `ENVELOPE` of a 49 MB email of `To` fields built 24 million addresses. With a 1 GiB heap the process exited; with the default heap it sent 389 MB. | Fields of one name count up to 1 MiB together, and searches iterate lazily. The same email now gives 8 MB in 0.9 s with a 1 GiB heap. | `LargeDataTest` |
| A password change left an intruder's sessions open. A session that selected no folder could also outlive its mailbox and see the address's next owner. | A session compares its password hash with the mailbox's before a command, at most once a minute. | `ConnectionTest` |
| A read-only token could read bodies: the counts of `filter test` tell whether a body holds a text. | A script with a `body` test needs an admin token. | `AdminServerTest` |
| A paged COPY that reached the quota kept its earlier pages and ended with `BYE`, so each retry copied them again. | The front-end checks the total first, and the shard does not check later pages. | `LargeDataTest` |
| Reading an email by id left no audit entry. | It is recorded as an export. | `AdminServerTest` |
| One folder name that is too long for a Maildir, or invalid in the cluster, stopped an export or import before the remaining folders. | It is listed, the rest continues, and the exit status is 1. | `MigrationIT` |
| All missing mailboxes shared one cached login result per password, so they answered faster than existing ones. | The cache key of a missing mailbox includes its address. | `LoginVerifierTest` |

Only the first finding was reproduced on the old build. The first, second and fourth fixes were also tried on a local
cluster with Python's mail clients.

For the password change, a check by the shard on every request would act at once. It was rejected because the hash is
not in a row that requests read, so it would add a read to each verb. For the quota, summing the whole selection on the
shard was rejected because nothing would bound its time on the apply thread.

## A clock that is far ahead

This review left it unfixed; see the third. The state machine cannot tell a jump from an outage, so any
bound on the step between entries would make the time lag after a real outage. A bound from the leader's monotonic clock
misses a process that starts with a wrong clock. Letting time decrease would break the time index and the horizon.

## Read and found correct

- Both protocols drop plaintext that is pipelined behind STARTTLS. Only a trusted peer's PROXY header is parsed.
- Every IMAP request carries the authenticated address, and email and folder ids are resolved within that mailbox.
- Header text reaches IMAP only as quoted strings or literals, and the terminal only escaped. Tried with CR, LF and ESC.
- Export encodes dots, so the folders `..` and `../../x` stay inside the Maildir, whose directories have mode 0700. Tried.
- SMTP gives 550 only on the shard's word, and 451 only if no copy was stored.

These paths rely on Netty's decoder removal, cumulation and `autoRead` behaviour, which this review did not check against
the source again.

Two duplicates were merged: the front-end's HTTP server into `AdminServer`, and the set-up of six shard tests.

## Left

- An email that is all header is copied into the heap once per delivery and per fetch that parses it.
- Importing a single message through the API, without the folder request that the command line sends first, is in the
  mailbox's history but not in the audit log.

# Third review: known defects and Netty

A third model that wrote none of the code fixed the defects that the earlier reviews and the fault campaign had left, and
read the channel handlers of `rpc`, `security`, `imap`, `smtp` and `admin` against Netty's source.

## Fixed

| Finding | Fix | Test |
| --- | --- | --- |
| A leader with a clock in the future froze its shard's time, so all later time points resolved to one position. | If most voters' clocks are behind the shard's time, the leader logs a correction. | `ClockQuorumTest`, `TimeCorrectionTest`, `ShardHostTest` |
| The coordinator's time froze in the same way, which made a purge's rewind point too late. | It follows its leader's clock back by more than 1 s. | `CommandsTest` |
| `undo commit` could commit a repair that someone else had set since the report. The console compared first, in a separate request. | The commit's log command carries the reviewed revision. | `CommandsTest`, `ConsoleIT` |
| Concurrent paged COPYs could exceed a quota. | The first page reserves the total on the shard. | `QuotaReservationTest`, `LargeDataTest` |
| A session in `IDLE` outlived a password change. | It checks the password before it reports a change. | `ConnectionTest` |
| The first scrub began 30 s after the node, and a replica that started after it waited for up to an hour. | Each replica is read as soon as it starts, first and faster. | `ScrubberTest` |
| A call that timed out returned its budget, but its frame stayed in Netty's outbound buffer. A peer that stayed live and read too slowly made that grow without bound. | Above 128 MiB of unsent frames, calls are refused. | `NettyTransportTest` |
| The lock around a campaign had no test. | None needed: the test pauses the log writer, which holds a campaign where the library has released its lock. | `CampaignTest` |

The `IDLE`, RPC and campaign tests were run without their fixes, and failed. `fault-tests/run campaign --seed 26001
--minutes 5 --faults CLOCK_SKEW,CORRUPT_FILE,LARGE_CLOCK_SKEW` at 2cc4517 had 18 clock jumps and 3 damaged files, and no
violation. Shards logged 18 corrections, after forward jumps of a leader's clock, and none for a backward jump. None of
the damaged files was a table file, so only the unit test exercises the scrub's change.

## Choices

**Time.** Following every leader's clock backwards was rejected: one leader with a slow clock would merge hours of the
time index into one row, for good. Keeping each run of increasing times in the index loses nothing, but where two runs
overlap, nothing says which was right. Other clocks are the only evidence. Stamping every entry with their median would
also prevent the wrong dates, but needs continuous polling and still needs a correction when all clocks were wrong. The
chosen check sends nothing while the time is right.

**Revision.** Requiring `--revision` always would break the plain `undo commit` of the initial design and every script.
So it may be omitted by the token and address that set the repair. Revisions count across undos, so one number also
detects an abort followed by a new undo.

**Quota.** Checking each page alone stops a COPY halfway, which RFC 9051 forbids. A reservation in the leader's memory is
lost at a failover. The stored row costs one read per COPY and APPEND, only in a mailbox with a quota.

## Netty

`transport`, `buffer` and `codec-haproxy` were read at 4.2.21. That version's source of `handler` and `codec-base` was not
available, so those were read at a commit between 4.2.7 and 4.2.8. The protocol, listener and RPC tests also ran with
`-Dio.netty.leakDetection.level=paranoid`, and reported no leak.

| Assumption, found correct | Where |
| --- | --- |
| A write from a session's thread counts against writability when it is submitted, so a slow reader blocks the session. | `AbstractChannelHandlerContext.WriteTask` |
| Turning `autoRead` off from another thread takes effect later. Sessions only turn it on, which can cost one extra read. | `DefaultChannelConfig`, `AbstractNioChannel.clearReadPending` |
| `SslHandler` reads despite `autoRead` only during the handshake or while it has emitted nothing. | `readIfNeeded` |
| The STARTTLS reply is written, the input discarded and the handler added in one event-loop task, so plaintext that arrives later fails the handshake. | `NioByteUnsafe.read`, `SslHandler.flush` |
| The PROXY decoder emits only the header, and passes on the remaining bytes after the TLS handler has been added. | `HAProxyMessageDecoder`, `ByteToMessageDecoder.handlerRemoved` |
| The cumulator releases its input on every path, and an empty cumulation. | `MERGE_CUMULATOR` |
| `nioBuffer` of a pooled frame shares its memory. | `AdaptivePoolingAllocator` |
| With half-closure, a reset arrives as an exception before the shutdown event, so IMAP closes. | `handleReadException`, `closeOnRead` |
| Pipelined HTTP requests are held while one executes. | `FlowControlHandler` |
| A TLS client verifies the host name by default. | `SslUtils` |

No pipeline has a flush consolidation handler; `BatchingQueue` flushes once per batch.

## Structure

The set-up of `UndoCommandsIT` and `UndoRulesIT` is now one class, and the two test shards need no empty listener. The
nine lines that `InMemoryNetwork` shares with `NettyTransport` only delegate an interface, and stay.

## Left

- Verbs that were logged while a clock was wrong keep the wrong date. A leader whose clock is behind holds its shard's
  time still until the clock is corrected.
- Two operators who share a token and an address are protected only if they pass `--revision`.
- A delivery ignores reservations, and can still take a mailbox over its quota. A COPY's reservation omits forwarded UIDs,
  so a later page with such UIDs can be refused, and the command then ends with `BYE`.
- A session in `IDLE` with no selected folder receives nothing, and ends only at its next command.
- The scrub reads the database, not the files that exist only in a checkpoint. On a full node its first pass takes days.
- SMTP's event loop writes large emails to the spool file, and each TLS handshake reads the modification times of the
  certificate files there, so a stalled disk delays the other connections of that loop.

# Fourth review: the speed changes in the store, the undo and IMAP

It covers the main source of `store`, `shard`, `replay`, `model`, `sieve`, `mime` and `imap` from 521109c to 9b98b8e,
without the proposer and the read barrier. The method was reading: only the first fix has a new test.

## Fixed

| Defect | Fix |
| --- | --- |
| A long `FETCH` keeps three slices in flight, and requests a slice's remainder after later slices. With a cutover in between, one command showed the new timeline and then the old one, which breaks P5. | A page carries the mailbox's last undo, and one that is older than a page already sent is read again. Without the check, 5 of the 7 cases of `ReadAheadTest` fail. |
| A follower continued a task after a failure, although one failure declines the task. A store that closed under it logged an error per mailbox. | The task ends at its first failure. |

Ordering the pages by the folder's MODSEQ would also work, but a folder that is being written would then have most of
its slices read twice. Only a cutover needs the order, because other changes are reported after the last page.

## Read and found correct

| Suspicion | Why it does not hold |
| --- | --- |
| A read set supplies a stale row. | A later write is either uncommitted, and takes precedence, or committed, which raises the mailbox's write index and drops the current set. A restart or an installed checkpoint creates a writer whose indexes all start at the applied index. Retention writes through the same buffer, and a rollback touches only uncommitted rows. |
| A mailbox is dropped or counted twice. | A follower's task is totalled or returned to the queue, never both, before its batch ends. A cutover is counted where it applies, behind the mailbox's undo number. |
| A lagging follower prepares a wrong cutover. | It works only in the leader's step, and the version check at apply time makes an old view a conflict. |
| The sequencer stops with items waiting. | The proposer fails its future instead of throwing, and every round's completion starts the next. |
| A stage is published with unwritten bitmap differences. | Every verb and every stage part ends with a flush, and publishing is a later command. |
| A compressed body is taken for a plain one, or compressed twice. | A frame is always shorter than its body. Each attempt starts from the original request, and the three places that need the size add the saved bytes. |
| `RecordOutline` misreads a field. | The model has no fixed-width field, and a verb has only its messages and its action. `cancelsOrigin` holds whenever `cancelsVerb` does. |
| A folder with keywords is marked as having none. | Both writers of keyword rows clear the mark, the stage when it is published. |
| A flag search skips UIDs between pages. | A fragmented bitmap lowers the resume UID and removes the later candidates together. |
| Quota reservations differ between replicas. | They are rows, and expire by the shard's time. |
| `ResponseWriter.write` truncates a non-ASCII character to a line break. | Its callers pass constants, numbers and validated atoms. |

| Assumption about RocksDB 11.8.1, found correct | Where |
| --- | --- |
| The record types of a column family's deletion and put are 4 and 5. A batch built from bytes computes its content flags later. | `db/dbformat.h`, `db/write_batch.cc` |
| The Java MultiGet returns null for a failed read, so the repeated Get is necessary. | `java/rocksjni/jni_multiget_helpers.cc` |
| A seek checks the upper bound again, also within the current block. | `BlockBasedTableIterator::SeekImpl` |
| `CompactRange` of one family flushes atomically, so it cannot persist part of a batch. | `db/db_impl/db_impl_compaction_flush.cc` |
| Reading a value into zero bytes returns its size. A `DirectSlice` does not free the caller's buffer. | `java/rocksjni/iterator.cc`, `DirectSlice.java` |

## Left

- In the commit, one declined task makes the leader replay all of that follower's mailboxes again, even if the follower
  had only not applied the directive yet. That costs time only.
- A follower that skips the end of an undo by installing a checkpoint keeps its replays, within the cache's budget, until
  the next undo's directive.
- A COPY whose messages are expunged between its pages keeps the unused part of its reservation for a minute.
- The apply thread can wait for a low-priority worker that compiles the repair's filter under `FollowerWorker`'s lock.
- `Stage` and `LiveMailbox` have 412 and 435 lines. Each still has one job.

# Fifth review: the speed changes in Raft

A model that wrote none of the code read the changes since 521109c in `raft`, `rpc` and the request path of `shard`,
against the sources of SOFAJRaft 1.4.1. It found no path that acknowledges an entry before a quorum has synced it, or
that loses or reorders one.

## Fixed, most harmful first

| Finding | Fix | Test |
| --- | --- | --- |
| A read waits in a pool's queue after its barrier, and opens its view only then. If a repair had emptied the database or installed a checkpoint meanwhile, it answered `NO_SUCH_MAILBOX` or from an older state. The defect is older than the speed changes. | From a replacement of the rows until the next leadership, reads fail with a retryable code. `undo inspect` passes a second barrier. | `ShardReplicaTest`; none for `inspect` |
| The library tests whether a new voter has caught up only when a response arrives. If the probe's response was handled before `waitForCaughtUp`, an idle group stayed in that step forever, with no further membership change. | The leader repeats the test on each tick. | See below |
| `extendResponse` ran outside the guard of `CommandApplier`. An exception would rebuild the leader's state, and the client's retry would do the same to the next leader. No input that throws is known. | It is logged, and the request pool reads the changes. | `ResponseExtensionTest` |
| All groups truncate their prefix on the tick after a segment starts. Each truncation synced by itself on the one writer thread, so every commit of the node waited for one sync per replica. The effect on latency was not measured. | The writer's cycle syncs them together. The random test of `WriteAheadLogTest` now syncs after a truncation, as it does after an append. | `WalLogManagerTest` |
| Only a hedged round changed the follower that confirms reads, and only a second, concurrent read hedges. While that follower was down, each sequential read waited for the periodic heartbeat. | A round that another follower confirms changes it too. | None: only the latency differs |

The three new tests fail without their fixes. The promotion race was not found by reading:
`ReplicationTest.movesAllReplicasThroughACheckpoint` timed out once, and then stuck once more in about 75 repetitions
on a loaded machine, with both learners current and no joint entry. With a 300 ms pause inserted before
`waitForCaughtUp` in a temporary copy of the library, it timed out without the fix and passed with it (one run each). The
library has no hook there, so no committed test forces the race.

## Read and found correct

| Assumption | Where |
| --- | --- |
| A follower's acknowledgement, also of duplicates, follows a sync that covers all earlier changes. The library withholds it if the term has changed. | `WalLogManager.submit`, `FollowerStableClosure` |
| A probe succeeds without a sync, but counts towards no commit. | `Replicator.onAppendEntriesReturned` |
| Changes reach the writer in the order of memory. An entry leaves memory only once that same object is durable, so a replaced entry is never read from the disk. After a failed change, nothing is written or acknowledged. | `WalLogManager`, `LogTail.markDurable` |
| Conflict resolution and the three cases of `setSnapshot` match the library's. A truncation that a crash loses is repeated when the checkpoint loads. | `LogManagerImpl` |
| No prefix is removed beyond the last checkpoint, which flushes the store. A segment is recycled only after the truncations that emptied it are synced. | `truncatePrefix`, `reclaimSegments` |
| The library waits for a durable last entry only after releasing its lock, so the writer's callbacks cannot deadlock with an election. | `electSelf`, `handleRequestVoteRequest` |
| Inline proposals take the node's lock before a replicator's, as the library does. Failed calls are handed to another thread. | `NodeImpl.stepDown`, `OutboundMessages` |
| Proposals keep their order, because one that is queued makes the executor busy for the next. | `Proposals.submit`, `Proposer.drain` |
| A response is deferred only if its entries are committed, and the timer runs while any step is deferred. A withheld commit index travels with the next heartbeat. | `ReplicationPacer`, `ApplyPacer` |
| A leader serves after its first entry has applied, and answers a write after the store's commit. So `confirmLeadership` needs no wait for the apply thread. | `StateMachineDriver`, `ConfigurationCtx.flush` |
| A request is copied into its frame before the library can recycle its buffer. | `PeerLink.call` |
| A time correction depends only on its entry, keeps the time index ordered between pages, and counts a silent voter against itself. | `ShardWriter.correctTime`, `ClockQuorum` |

Netty's source was not read again; the third review covers it.

## Left

- A replicator that runs inline can read the disk on an RPC thread if its next entry is evicted just after the pacer's
  check. That costs latency only.
- The library's own callback for a configuration entry does not check the term. It would count the leader wrongly only
  if it were delayed past a truncation and that replica's next election.
- `WalLogManager` has 412 lines. It implements one interface of the library under one monitor, and was not split.

# Sixth review: cached reads, packed bodies and queued watches

A model that wrote none of the code read every change to the product since f30b054, and `FollowerPool`. It found no wrong
answer and no loss of data.

## Fixed

| Finding | Fix | Test |
| --- | --- | --- |
| Each admin request became a client of the reply table, which is mirrored in the heap for 24 hours. An import sends up to two per folder. A million of them held 253 MB per replica, and each advance of the horizon visited them for 75 to 150 ms on the apply thread. | Their replies are only rows, with an index by time. The same million hold less than 1 MB, and an advance takes 1 ms, or 10 ms when it expires its limit of 2,048. | `ReplyTableTest` |
| Coalescing moved the allocation of direct memory into the drain of an RPC queue. An exception there left the queue marked as scheduled, so later calls to that peer were never sent and never timed out. | The drain resets the mark in any case. | `BatchingQueueTest` |

The figures are from one run each of the table alone. `BatchingQueueTest` injects the exception, and failed without the
fix; no run has exhausted direct memory.

## Read and found correct

| Claim | Reason |
| --- | --- |
| A cached read never shows an older state than a snapshot has shown. | A commit marks its rows in the cache before RocksDB has them, so until it is published a cached read of one of them misses. `RowCacheTest` now races both kinds of read against a writer. |
| A reader may run twice. | Only a fetch has a side effect, after its last read. Nothing between the cache and `tryReadCached` catches the miss. |
| Replay's body filter sees what delivery's saw. | The first line of each run stays in the text and locates the run. 20,000 generated emails, cut into chunks at random or inside a delimiter, showed no difference. |
| The scrub, checkpoints and reclamation cover `ATTACHMENTS`. | The first two visit every family, and only `EmailTable` deletes bodies. |
| A watch that moves to the next leader misses no change. | That leader registers it and then compares the MODSEQ. |
| A follower's back-off cannot stall a step. | The end of a failed task starts the leader's own batches. |

## Netty 4.2.21

`SslHandler`, `FlowControlHandler`, `IdleStateHandler` and `ByteToMessageDecoder` were read as decompiled from the jars in
use, for the methods that the product relies on. The third review's assumptions about them hold. The product does not use
`FlushConsolidationHandler`.

| Behaviour | Effect |
| --- | --- |
| `SslHandler` stops encrypting above the high water mark. | Queued plaintext counts against writability, and a close encrypts it first. |
| `SslHandler` may append to a buffer that it was given. | `FrameWriter` keeps no reference to one. |
| `FlowControlHandler` releases one message for each `read()` while `autoRead` is off. | No handler behind it calls `read()`. |

## Left

- A shard stores no refusal of a password, quota or alias change. If a retry is refused and the cause is then removed, a
  first attempt that is still delayed can apply.
- An interrupted export leaves its unsynced group in `tmp`. The next run overwrites those files, unless their flags have
  changed.
- Cancelling a watch frees the session, but the shard keeps the watch until its timeout of 2 minutes.

# Seventh review: the tests of rules version 2, and resource limits

A model that wrote none of the changes read the changed assertions since release 0.1.0, and searched IMAP, SMTP's delivery,
the admin API and the shard's queries for unbounded work. The sizes are computed from the limits, not measured.

## Fixed, most harmful first

| Finding | Fix | Test |
| --- | --- | --- |
| A trace copied whole Subject, From and Message-ID fields, which a sender decides: 500 MB per call. | They are cut to 1,000 characters. | `ShardHostTest` |
| A trace could have 2 million events and a history page 5,000, each with 64 KiB of keywords. | 50,000 events in all, and short flag lists. | `ShardHostTest` |
| Each session cached 4,096 flag changes of any size (300 MB), and every keyword that it met. | 1 MiB and about 2,048 keywords. | `SessionMemoryTest`, `ResourceLimitTest` |
| `LIST` stored 63 ancestors for each of 20,000 names (1 GB), never yielded, and outlived its client. | Ancestors are generated in order from the sorted names. | `NameHierarchyTest`, `ResourceLimitTest`; none under a capped heap |
| Each `$` of a search copied the saved result. | The keys share one copy. | `SessionMemoryTest` |
| An exported email was outside the budget, also while its client stalled. | It is reserved until it has been sent. | `AdminServerTest` |
| A `FETCH` did not yield between its 1,000 sections, or probe a departed client inside a response. | It yields, and flushes the partial response. | None |

## Left

- The fault tests no longer upgrade during a replay. That needs a checker for version 1 of the rules.
- Their checker accepts both results after any single `\Seen` on misfiled mail, however soon the deletion follows.
- An admin request continues after its client has left, and control scans have no deadline in the shard's queue.
- A shard returns a mailbox's folders and subscriptions in one response of up to 40 MB, outside its budget.
- JSON responses of the admin API are bounded one by one, but are not in the budget.
- Spool files of `APPEND` and chunked downloads are bounded only by the number of sessions.
- SMTP hashes an email with a per-attempt header field a second time, in one step on the event loop.
