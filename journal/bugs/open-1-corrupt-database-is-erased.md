# A start erased a database that did not open (open-1)

**Found by** a model that read `Database`, and then reproduced on real processes.

**How it showed.** The only storage node stopped, a record of its log was damaged, and a body segment lost its last byte. The start deleted the
database. After `cluster force-recover`, INBOX was empty and no database file had the six acknowledged emails. So it was when a table file was missing
only during the start.

**Cause.** Four paths assumed that the checkpoint and the log can rebuild the rows, and checked neither:

| Damage | Who deleted the files |
| --- | --- |
| RocksDB reports corruption or a read error, or a segment is short | `Database.openOrDiscard` |
| The first rows are unreadable | `ShardReplica.openStateMachine` |
| `CURRENT` is missing | RocksDB created a new database and dropped the tables. The segments followed as unreferenced. |
| The `MANIFEST` has a zeroed tail | RocksDB opened an earlier state, with the same result. |

**Fix.** The `MANIFEST` is verified before RocksDB reads it. A database with a short segment opens, marked as damaged. One that does not open stays in
place behind an empty placeholder, and is tried again at each recheck and before a salvage. Both take the path of damage in a running replica:
a reset if the checkpoint and the log verify and cover the state, and otherwise a peer's proof. The index of unopened rows is unknown, so a log that is
cut, restored or was empty does not count as covering them, and the proof must reach the last entry that any file records. A forced recovery links unopened
files into `shards/kept/`.

Opening such a database read-only and salvaging it was rejected: one missing level-0 table can span a whole family, which loses more than
an older checkpoint does.

**The other deletions** were read and left alone. A reset, a discard and a download come after a verification or a proof. `*.damaged` log files go once every
replica has caught up or been force-recovered.

**Cost.** A replica with an unopened database and an incomplete log downloads a peer's copy, and answers no fence until the proof. A `MANIFEST` that a
power loss tore now causes a local rebuild. No command extracts mail from kept unopened files.

**Tests.** `MultipleFaultTest.unopenedState*` and `forcedRecoveryKeepsUnopenedFiles` failed with the supervisor's check removed, and
`SalvageTest.filesThatDoNotOpenStayUntilTheRowsAreReplaced` with the deletion restored. `corrupt_database_is_erased_at_start.py` exited with 1 in
all four scenarios, and exits with 0. `BodySegmentTest` had required the empty database; it now requires the report of damage and the intact value.
`ShardReplicaTest.databaseWithUnreadableCountersStaysOnDisk` covers `openStateMachine`, and failed with its deletion restored.
