# session-6: an IMAP4rev2 client cannot delete a repaired folder that it has opened (open)

**Found by** an independent tester (a model). A repair fills a folder. An IMAP4rev2 client selects it, lists its messages and sends `DELETE`, which gets `NO [CANNOT] ... open the folder`.
A client that connects anew for each action never succeeds. The undo rules mention IMAP4rev1, but the changelog and the refusal do not.

**Cause.** `FolderCommands.checkNoRepairedMail` of the shard takes `\Recent` for "not opened", and `SelectedFolder.claimRecent` claims nothing for
IMAP4rev2 or `EXAMINE`. The message's shown level would tell.

Open. `tests/bug-tests/history/session_opened_folder_refuses_deletion.py` shows it.
