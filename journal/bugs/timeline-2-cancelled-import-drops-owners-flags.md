# Cancelling an import takes back the owner's changes to a confirmed email (timeline-2)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** An intruder moves an imported email, and is cancelled. The owner flags it, a second import has it too, and the first import is cancelled.
The email has the flags from before the intruder's `MOVE`. If the owner had moved it by `COPY` and `EXPUNGE`, it is in both folders.

**Cause.** `FamilyTimeline.confirmImport` overwrites the live message with its entry in `displacedMessages`. Only a `Move` ends such an entry, and it follows no `SetFlags`, removal or `RenameFolder`.

**Test.** `history/timeline_cancelled_import_drops_owners_flags`. Open.
