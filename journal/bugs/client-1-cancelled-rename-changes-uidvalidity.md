# Cancelling a RENAME or DELETE changed the folder's UIDVALIDITY (client-1)

**Found by** an independent tester (a model), on 0.4.0.

**How it showed.** After `undo run --cancel-client` had taken back an intruder's `RENAME` or `DELETE`, each run of mbsync exited with 1 until the user deleted its state.

**Cause.** The rules identify folders by name, so the cutover creates a new folder and moves or restores each message. Nothing recorded what the name had had.

**Fix.** From feature level 5, a folder that loses its name leaves two rows (`FormerFolders`): the name's UIDVALIDITY and MAILBOXID, and the last counters of that MAILBOXID.
A cutover that creates the name continues them. Its messages get new, higher UIDs, as after a cancelled `MOVE`. The MODSEQ jumps, so a QRESYNC client gets the whole folder.

**Rejected.** A `renamed` record that keeps the folder's id and UIDs. It does nothing for `DELETE`, and guards, forwarded UIDs and sessions hold the id, so
a deleted home would come back to life. One row per name is too little: a folder can gain UIDs under a later name, and then be deleted.

**A mistake on the way.** A cutover's draft cannot read its own rows, so removing the renamed folder overwrote the counters of its successor, and a second cancellation
reused UIDs. `UndoPropertyTest` found that at seed -3.

**What remains.** The UIDVALIDITY is new after a gap in the history, whose lost entries may have used any UID; if the renamed folder outlasts the undo, since two folders would share a
MAILBOXID; and if the name was lost below level 5. A write that a client queued for the old UIDs is refused (timeline-3).

**Cost.** Two rows per renamed or deleted folder, for the retention window.

**Changed tests.** `UndoPropertyTest` now follows a folder by its MAILBOXID, so a continued one must keep its UIDVALIDITY and raise its counters. `CutoverPropertyTest` also compares
the answer that a folder must be scanned, which a continued one gives.

**Tests.** `FolderIdentityTest`; `history/client_cancelled_rename_stops_mbsync`.
