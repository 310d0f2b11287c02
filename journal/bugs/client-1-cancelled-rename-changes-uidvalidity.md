# client-1: cancelling a RENAME or DELETE changes the folder's UIDVALIDITY (open)

- **Found by:** an independent tester (a model), on 0.4.0.
- **Symptom:** after `undo run --cancel-client` has taken back an intruder's `RENAME` or `DELETE`, the folder has a new UIDVALIDITY and new UIDs.
  Each later run of mbsync exits with 1 until the user deletes its state.
- **Cause (read, not traced):** `CutoverFolders.resolveName` and `createFolders` identify folders by name, so a cancelled rename removes one folder,
  creates another and moves each message.
- **Fix:** not attempted. The diff needs a `renamed` record that keeps the id and the UIDs. A deleted folder must keep its id, UIDVALIDITY, UIDNEXT
  and MODSEQ for the retention window. Subfolders of a renamed parent, and a folder that a revert creates again, have the same fault.
- **Test:** the script `client_cancelled_rename_stops_mbsync`, an expected failure.
