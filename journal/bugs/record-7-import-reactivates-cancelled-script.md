# record-7: an import reactivated a hijacker's forward

Found by an independent tester (a model). After `--cancel-client`, importing an export from before the undo activated the hijacker's script.

**Cause.** The cutover also took back `has_local_choice`.

**Fix.** A cancelled change by a client leaves that flag set. A cancelled import does not, so it can be repeated.

**Cost.** A later migration of such a mailbox activates no script by itself.

**Test.** `UserFilterUndoTest.cancelledScriptChangeAloneIsACutover`
