# Cancelling an import brings back a cancelled upload (timeline-4)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** An intruder uploads a copy of an imported email, the owner lists it, and an undo removes it. A second import has the email too,
and the first import is cancelled. The email is then in both INBOX and Junk.

**Cause.** The original is still revoked when the listing replays, so rule 5 reinstates the upload in Junk. The confirmation then adds the original.

**Fix.** Replay remembers the messages that rule 5 supplies for a `Fetch` while an email is revoked. The confirmation removes those that have its email's bytes, are still in Junk without flags, and no longer exist live.

That fix had a limit, and [another](timeline-2-4-reader-1-2-confirmed-imports.md) has replaced it.

**Test.** `FamilyLinksTest.cancelledUploadOfAConfirmedEmailStaysRemoved`; `history/timeline_cancelled_import_returns_cancelled_upload`.

**Cost.** None in format. One set of ids for each such family during replay.
