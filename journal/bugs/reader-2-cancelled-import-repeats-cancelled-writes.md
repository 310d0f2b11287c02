# Cancelling an import brings back an intruder's cancelled writes (reader-2)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** An intruder replaces the flags of an imported email or copies it, a second import has the email too, and an undo cancels the intruder.
A later undo of the first import brings back the intruder's flags or copy. It also brings back a copy that the intruder had expunged, even if the second import follows the intruder's undo.

**Cause.** `FamilyTimeline.confirmImport` takes the live messages at the confirmation, with the effects of cancelled verbs other than moves and deletions.
`trackDisplacedMessages` also saves the image of a message that a cancelled `Copy` created.

**Fix.** A confirmation now [adopts a timeline in which the import applies](timeline-2-4-reader-1-2-confirmed-imports.md), so cancelled writes stay cancelled.

**Tests.** `ConfirmedImportTest` and `history/reader_cancelled_import_repeats_cancelled_writes`.
