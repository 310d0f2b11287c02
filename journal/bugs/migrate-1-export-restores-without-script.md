# migrate-1: an export of 0.4.0 restores without its active script

- **Found by:** an independent tester (a model).
- **Symptom:** a script with `{,3}` in a `:regex` key still runs after the upgrade. `mailbox import` of the mailbox's own export
  refuses it and exits with 1, so the restored mailbox has no rules, forwards or vacation replies.
- **Cause:** the import stores scripts by `PUT /mailboxes/ADDRESS/scripts/NAME`, which applies the new check for uploads
  (`ScanPlan.isUpload` in `TestCompiler`) to a backup too.
- **Test:** `history/migrate_export_restores_without_script.py`.

Open.
