# Cancelling an import changed an email that a later import had confirmed (timeline-2, timeline-4, reader-1, reader-2, reader-4)

**Found by** independent testers (models), before release 0.5.0. In each case a second import has the email too, and the first is cancelled.

| Id | Between or after the imports | Result |
| --- | --- | --- |
| timeline-2 | An intruder moves it to Trash, and the undo of that is reverted. | It stayed in Trash when both were cancelled. |
| timeline-2 | An intruder renames its folder, or the owner does while the intruder has it in Trash. | It was in INBOX, or under the old name. |
| timeline-4 | An intruder uploads a copy, and is cancelled together with the import. | Junk had a second message. |
| reader-2 | An intruder flags or copies it, and an earlier undo cancels that. | The flags or the copy returned. |
| reader-4 | An undo returns it under the id of an intruder's copy, and the owner reads and deletes it. | It returned. |
| reader-1 | The owner uploads a copy, the second import matches that, and the owner deletes it. | The email was lost. |

**Cause.** The confirmation copied the live messages, which have the effects of cancelled verbs. Two earlier fixes each corrected one kind of verb afterwards.
In reader-1 the shard logged no confirmation, because no import had stored the upload.

**Fix.** While a family has a revoked email, replay keeps a second `FamilyTimeline` in which the import applies, under the ordinary rules. A confirmation adopts its state.
That replaces both corrections. An import now also confirms a client's retained upload, which stands for the revoked emails with its bytes.

**Rejected.** Letting any confirmed email stand for equal ones: after an import into the wrong folders and two into the right ones, cancelling the first would remove nothing.

**What remains.** If equal files were imported and only some are confirmed, the family keeps the messages of both timelines, so a cancelled upload can stay in Junk.

**Cost.** A replay runs the rules twice for a revoked family. An import logs a `SetFlags` for matched uploads too, so cancelling their client keeps them.

**Tests.** `ConfirmedImportTest`. Its random histories compare the cancellation of the import and a client with that of the client alone; 200 seeds passed.
The tester's random test on real processes changed 2 of 900 emails. In both the owner had deleted the original, so the second import stored it anew, and a cancelled upload went to Junk.
The executable model has no confirmations. `history/timeline_confirmed_import_keeps_cancelled_change`, `history/reader_cancelled_import_*`.
