# reader-3: cancelling an import switched off a script that a later import had too

**Found by** an independent tester (a model), before the release. The owner had activated an imported script between two imports. Cancelling the first left the script inactive, and refiled its mail to INBOX.

**Cause.** The owner's activation replays while the script is missing, and has no effect. The second import stores the script again, but activates nothing after a local choice.

**Fix.** `ScriptTimeline` remembers a client's latest activation of a missing script, and applies it when an import confirms that script while it is active live. Only feature level 5 logs such a confirmation, so earlier undos keep their results.

**Open.** A script that the owner renamed between the imports goes with the first import. The second stores it under its old name, inactive, and reports that.
One that the owner edited stays, but inactive, because the second import cannot confirm a different source. `history/reader_cancelled_import_deactivates_changed_script` shows both.
No fix was tried. The import would have to confirm an equal script under another name, and `ScriptTimeline` to carry the cancelled import's activation through the owner's change.

**Tests.** `UserFilterUndoTest.ownersActivationOutlastsACancelledImportThatALaterOneConfirms`; `history/reader_cancelled_import_deactivates_confirmed_script`.
