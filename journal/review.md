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

- A shard's time never decreases, so a leader whose clock is far ahead stops it until real time catches up. Meanwhile
  INTERNALDATEs are in the future, `--since` and `--until` cannot tell verbs apart, and their history does not expire.
- A coordinator leader knows no clock offsets for about its first second, so an undo opened then is not widened.
- A verification with failed mailboxes holds the horizon, and overlapping undos form one span. Both are documented.
- A forced recovery reuses the UIDs of lost messages under the same UIDVALIDITY. It is documented.
- A paged COPY that reaches the quota leaves its earlier pages, against RFC 9051 6.4.7.
- `purge --older-than 0s` also removes mail that arrives while it runs or is repeated.
- Inspecting an undo's timelines holds the whole mailbox in a storage node's heap.
- `LocalRaftGroup`, `InMemoryNetwork` and `EmbeddedShard` serve only tests but ship in the main jars. `LiveMailbox` and
  `Stage` are slightly above 400 lines.
