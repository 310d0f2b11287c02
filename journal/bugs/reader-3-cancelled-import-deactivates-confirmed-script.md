# Cancelling an import switches off a script that a later import has too (reader-3)

**Found by** an independent tester (a model), before release 0.5.0.

**How it shows.** The owner sends `SETACTIVE` for an imported script, a second import has that script too, and the first import is cancelled.
No script is active afterwards, and mail that the script had filed moves to INBOX. The notice reports it.

**Cause.** The owner's activation replays while the script is missing, so it has no effect. The second import stores the script again, but
`ScriptImporter.updateActiveScript` confirms no activation once the mailbox has a local choice.

Open. `history/reader_cancelled_import_deactivates_confirmed_script` shows it.
