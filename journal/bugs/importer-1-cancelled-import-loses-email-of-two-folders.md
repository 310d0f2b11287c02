# importer-1: cancelling an import removes an email that a later import has in two folders

- **Found by:** an independent tester (a model).
- **Symptom:** the source has equal files in INBOX and Work. Between two imports, the owner moves Work's message to Archive and INBOX's to Work.
  Cancelling the first import removes the message in Archive, even if the owner has deleted the other one.
- **Cause:** `MessageMatcher` pairs Work's file with the email of INBOX's file, whose source id then confirms the same email. Nothing confirms the second email.
- **Test:** `history/importer_cancelled_import_loses_email_of_two_folders.py`.

Open.
