# outbox-11: after a repair, a user with 64 scripts could replace none

- **Found by:** an independent tester (a model).
- **Symptom:** `--user-filter` added a 65th script, and every `PUTSCRIPT` then got `NO (QUOTA/MAXSCRIPTS)`.
- **Cause:** the limits applied to the resulting count and size, even if the command raised neither.
- **Fix:** from feature level 5 only an increase is refused, also by `HAVESPACE`. It has no cost.
- **Tests:** `ScriptCommandsTest.mailboxAboveItsLimitsCanReplaceAScript`, and the script `repair_blocks_script_edits`.
