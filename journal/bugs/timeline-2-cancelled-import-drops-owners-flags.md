# Cancelling an import takes back the owner's changes to a confirmed email (timeline-2)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** An intruder moves an imported email, and is cancelled. The owner flags it, a second import has it too, and the first import is cancelled.
The email has the flags from before the intruder's `MOVE`. If the owner had moved it by `COPY` and `EXPUNGE`, it is in both folders.

**Cause.** `FamilyTimeline.confirmImport` overwrote the live message with its entry in `displacedMessages`. Only a `Move` ended such an entry, and it followed no `SetFlags`, removal or `RenameFolder`.

**Fix.** The entry also ends when a `Cutover` returns the message to a kept state, or the owner's verb leaves it kept in the entry's folder. Until then it follows the owner's flag changes, except `\Deleted`.

That fix had limits, and [another](timeline-2-4-reader-1-2-confirmed-imports.md) has replaced it.

**Test.** `FamilyLinksTest.confirmedEmailKeepsFlagsSetAfterACancelledMove` and `confirmedEmailStaysOutOfAFolderThatTheUserEmptiedAfterAnUndo`; `history/timeline_cancelled_import_drops_owners_flags`.

**Cost.** None in format. Replaying a `Cutover` reads the family's entries, which exist only under a cancelled import.
