# A queued move skipped a retired UID inside its range (L9)

**Found by** an independent tester (a model).

**How it showed.** An undo moved UID 2. A new session's `UID MOVE 1:3` got OK and moved only 1 and 3; a follow-up notice listed the other message.

**Cause.** `1:3` is also how some clients write the UIDs 1 and 3 once they know that 2 is gone, so a `COPY` or `MOVE` was forwarded only if a bound was retired and the
session had not listed the folder.

**Fix.** A client can only bridge a gap that it knows, and the clients that do so use the listing of the same connection.

| The range | Result |
| --- | --- |
| Has no gap, and the session cannot know that the UID is gone | Forwarded, as `+FLAGS` already was. A replacing `STORE` now is too. |
| Has no gap, and a retired UID as a bound, other than 1 | A `COPY` or `MOVE` is forwarded, also after a listing. |
| Also spans a real gap, and the session cannot know that the UID is gone | A `COPY` or `MOVE` gets `NO [EXPUNGEISSUED]`. A listing ends the refusal, which answers the earlier objection that a client would be refused for days. |

A session now also knows the retired UIDs that it has moved itself. Otherwise `UID MOVE 2 A` and `UID MOVE 1:3 B` would take the message from A again.
A wrong guess loses nothing: a forwarded deletion never takes the last kept message (rules 7 and 9).

**No fix is possible** for `1:3` after the session has listed 1 and 3: a queue and an up-to-date client then send the same bytes with opposite intents, and a refusal
could not be ended by any command. That message stays, and the follow-up notice lists it. So it does for a range that ends with `*` or beyond UIDNEXT.

**Cost.** One more read for a write whose range spans a UID that the session neither holds nor knows to be gone.

**Tests.** `StaleSessionTest`: new cases of `moveThatNamesARetiredUidStaysAMove`, `rangeNamesARetiredUidOnlyIfItsClientIsBehind` and
`transferOfARangeWithAGapAndARetiredUidIsRefusedUntilTheFolderIsListed`. Its cases that required the skip after a bare `SELECT` now let the session learn of the expunge first.
