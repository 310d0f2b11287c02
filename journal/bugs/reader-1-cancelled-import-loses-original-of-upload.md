# Cancelling an import removes the original of an uploaded copy (reader-1)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** The owner moves an imported email from INBOX to Archive, and uploads a copy to INBOX. A second import has the email too.
Cancelling only the first import removes the message in Archive. If the owner has deleted the copy since, no message is left.

**Cause.** The second import matches the upload in its folder, and confirms only that email. The original has equal bytes but stays revoked, and rule 10 reinstates no revoked email.

**Fix.** An import now [also confirms a client's upload](timeline-2-4-reader-1-2-confirmed-imports.md), which stands for the revoked emails with its bytes.

**Tests.** `ConfirmedImportTest` and `history/reader_cancelled_import_loses_original_of_upload`.
