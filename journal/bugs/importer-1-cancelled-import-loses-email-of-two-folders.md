# importer-1: cancelling an import removes an email that a later import has in two folders

- **Found by:** an independent tester (a model).
- **Symptom:** the source has equal files in INBOX and Work. Between two imports, the owner moves Work's message to Archive and INBOX's to Work.
  Cancelling the first import removes the message in Archive, even if the owner has deleted the other one.
- **Cause:** `MessageMatcher` pairs Work's file with the email of INBOX's file, whose source id then confirms the same email. Nothing confirms the second email.
- **Test:** `history/importer_cancelled_import_loses_email_of_two_folders.py`.

**Fix.** The matcher lists every folder. If a paired file's bytes belong to an unpaired email too, the import also sends the file's source id with
`confirm_only`, which confirms the email that an earlier import stored for it, and stores nothing. That also covers a file that is paired with a copy, or with another import's email.

**Rejected.** Confirming every email with equal bytes: after an import into the wrong folders and two into the right ones, cancelling the first would remove nothing.

**Cost.** An import into a used folder lists all folders, as that of an export did already. It sends one more write, without a body, for each such file.

`ManageSieveIT.laterImportConfirmsTheEmailsOfEqualFilesThatTheOwnerHasMoved` and `ImportTest.aConfirmationStoresNoMessage` test it.

**What remains.** An email without a message at the later import is not confirmed. If the owner then deletes the last message with those bytes, an undo that cancels
the first import together with an intruder returns none, whereas cancelling the intruder alone can return one.
