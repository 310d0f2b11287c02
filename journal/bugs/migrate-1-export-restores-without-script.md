# migrate-1: an export of 0.4.0 was imported without its script

**Found by** an independent tester (a model), before the release. `mailbox import` refused a script with `{,3}` in a `:regex` key, which 0.4.0 had stored and exported.

**Cause.** The new refusal of `{,N}` applied to every `PUT` of a script, and also to the stored scripts that an upload includes.

**Fix.** It applies neither to an export's scripts (the field `exported`) nor to included ones. A script from Dovecot is still refused, because `{,N}` was a repetition there.

**Tests.** `ScriptCheckerTest.exportedOrIncludedScriptMayHaveARepetitionWithoutAMinimum`; `history/migrate_export_restores_without_script`.
