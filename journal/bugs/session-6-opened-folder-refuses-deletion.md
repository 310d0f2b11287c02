# An IMAP4rev2 client could not delete a repaired folder that it had opened (session-6)

**Found by** an independent tester (a model). A client that connects anew for each action got `NO [CANNOT]` every time.

**Cause.** The shard takes `\Recent` for "not opened since the repair", and an IMAP4rev2 session never claimed it.

**Fix.** Such a session claims it too, in folders that can be deleted, and still shows no `\Recent`. The shown level cannot tell: a moved message keeps that of its old folder.

**Cost.** One write when an IMAP4rev2 session learns of new mail in such a folder. `EXAMINE` still claims nothing.

**Tests.** `StaleSessionTest.imap4rev2SessionThatHasSelectedARepairedFolderDeletesIt`, `history/session_opened_folder_refuses_deletion`.
