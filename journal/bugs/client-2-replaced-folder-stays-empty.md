# A session showed a folder that an undo had created again as empty (client-2)

**Found by** an independent tester (a model).

**How it showed.** After the cancellation of a rename, a session that had the folder selected reported all messages as expunged, and no new mail.

**Cause.** A cutover takes a rename back by removing one folder and creating another, and a session keeps a deleted folder selected.

**Fix.** `NOOP` and `IDLE` end the connection once another folder has the selected name. Writes are still forwarded until then.

**What remains.** The folder gets a new UIDVALIDITY (client-1). Keeping it needs renames in the cutover's diff.

**Tests.** `StaleSessionTest.sessionEndsOnceAnotherFolderHasTheSelectedName`; the script of this id.
