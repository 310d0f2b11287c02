# Packages without cycles

`store` had 82 files in one package and `shard` 37, and `ShardReplica` passed itself to its services. Every planned feature
would have edited the same few files.

The moves were computed with the compiler's tree API: for each reference that would cross a new boundary, the declaration
became public and the import was added. That widened 350 declarations, which is the price of the split.

| Option | Result |
| --- | --- |
| `Overlay` and the `Stage` rows in `store.cutover` | Rejected: `MailboxWriter` and `StoredMailbox` read them, so the packages would form a cycle. `store.cutover` has only what builds and applies parts. It uses public members of `store`; a `MailboxRows` interface would narrow that. |
| A package for the 19 row types | Not done: it would make more of their mutable fields public. |
| `store.body` beside an unchanged `store.kv` | A cycle: segments use the row interfaces, and the database uses segments. So `kv` (interfaces) lies below `body`, and that below `database`. |
| One interface for all services of a replica | A cycle through `getGapService` and `getDigests`. `ShardAccess` has the common part; `ServingReplica` and `MaintainedReplica` extend it. |
| `UndoService` in the root package | Tried, and wrong: the warm-up creates one, and `ShardHost` starts the warm-up. Its only use of `ShardHost` was a timer, which moved instead. |

Adding level 4 showed that "the upgrade has finished" had been used to mean "level 3" in the command line: on a cluster at
level 3, `mailbox create` stopped wrapping weak hashes. A feature now names its own level.
