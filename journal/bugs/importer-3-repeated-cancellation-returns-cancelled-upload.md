# importer-3: cancelling an import a second time returns a cancelled upload

- **Found by:** an independent tester (a model), in random histories.
- **Symptom:** an intruder uploads a copy of an imported email, and a search shows it. The intruder and the import are cancelled, and the latter is reverted.
  After a second import, cancelling the first again adds the upload to Junk. No mail is lost.
- **Cause:** not traced. The search and the earlier cancellation are both needed.
- **Test:** `history/importer_repeated_cancellation_returns_cancelled_upload.py`.

Open. No fix was tried.
