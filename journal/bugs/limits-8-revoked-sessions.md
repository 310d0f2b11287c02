# Revoked sessions stayed open and locked the owner out (limits-8)

**Found by** an independent tester (a model), area limits.

**How it showed.** After a password change, 500 sessions that sent only invalid commands stayed, and the owner's login got
`NO [LIMIT]`.

**Cause.** The login was checked only after a successful command, and the session limit counted by address.

**Fix.** A failed command checks the login too. Sessions count by address and password hash, so silent ones block nobody.
The chunks of an APPEND now carry the login epoch as well; no test covers that part.

**Cost.** A command that the front-end refuses takes one read from the shard.

**Test.** `ResourceLimitTest.revokedSessionLeavesRoomForTheOwnerAndEndsAtARefusedCommand`, which failed without the fix.
`bug-tests/limits/revoked_sessions_lock_out_owner.py` exits with 0 after the fix.
