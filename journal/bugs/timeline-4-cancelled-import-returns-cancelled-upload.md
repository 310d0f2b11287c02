# Cancelling an import brings back a cancelled upload (timeline-4)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** An intruder uploads a copy of an imported email, the owner lists it, and an undo removes it. A second import has the email too,
and the first import is cancelled. The email is then in both INBOX and Junk.

**Cause.** Probably the original is still revoked when the listing replays, so rule 5 reinstates the upload in Junk. The confirmation then adds the original.

**Test.** `history/timeline_cancelled_import_returns_cancelled_upload`. Open.
