# A session worked again after its mailbox's deletion was undone (limits-16)

**Found by** an independent tester (a model), area limits.

**How it showed.** A session that stayed silent through the deletion and the undo could fetch mail afterwards.

**Cause.** The deletion refused sessions only while it lasted, and left the login epoch as it was.

**Fix.** From feature level 3 on, the cutover that restores a mailbox starts a new epoch. That also covers a deletion from
before the upgrade, and one that a revert made.

**Test.** `RestoredMailboxTest`, which failed without the fix. `bug-tests/limits/session_resumes_after_restore.py` exits with 0.
