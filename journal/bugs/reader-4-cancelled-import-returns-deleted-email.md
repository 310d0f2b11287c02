# Cancelling an import brings back an email that the owner has read and deleted (reader-4)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** An intruder moves an imported email to Trash by `COPY` and `EXPUNGE`, the owner empties Trash, and an undo returns the email.
A second import has it too, and the owner reads and deletes it. Cancelling only the first import puts it into INBOX again.

**Cause,** by reading. In the first undo, rule 5 gives the original the id of the intruder's copy, so the `Cutover` returns another id than that in `FamilyTimeline.displacedMessages`.
The entry stays, and `confirmImport` adds it beside the live message.

**Fix.** A confirmation now [adopts a timeline in which the import applies](timeline-2-4-reader-1-2-confirmed-imports.md), and adds no saved message.

**Tests.** `ConfirmedImportTest` and `history/reader_cancelled_import_returns_deleted_email`.
