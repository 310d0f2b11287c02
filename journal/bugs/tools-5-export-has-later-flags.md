# tools-5: an export during a move by COPY held only the source, marked `\Deleted`

**Found by** an independent tester (a model), on 0.4.0.

**Symptom.** A client copied an email and marked its source `\Deleted` while an export downloaded an earlier folder. The export had the marked
source and no copy, so the first `CLOSE` after its import removed the email.

**Cause.** `ConsistentListing` took the UIDs of one instant, but each folder's flags when it reached that folder. A `STORE` changed nothing that it compared.

**Fix.** The admin API reports MODSEQs. A folder with a message that changed after the instant is listed again, as of a later one, and a
folder whose flags have changed is no longer taken for unchanged. The second part matters for the reverse case: the user removes the mark and expunges the copy.

**A second cause.** The script still failed with a correct export. It imports the folders one by one, and the import took the marked source for the
copy's existing message. The tester had listed that as a lead. A message with `\Deleted` now stands only for a source message with that flag.

**Trade-off.** Demanding exact flags would fail the export of a large mailbox whose user keeps reading. After three repetitions later flags are
accepted, except on a message with `\Deleted`.

**Tests.** `MigrationIT.exportDuringAMoveByCopyHasTheCopy` and `messageMarkedDeletedDoesNotStandForAnUnmarkedOne`, `history/tools_export_holds_only_deleted_source_of_move.py`.
