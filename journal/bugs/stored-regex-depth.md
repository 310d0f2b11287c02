# A script that release 0.2.0 had stored no longer compiled

- **Found by:** a model, as a lead from reading the code.
- **Symptom:** a `:regex` key such as `a` with 1,010 times `{1}(?i)` is within the limits of 0.2.0, but was refused as "nests too deeply" even in a stored script.
- **Cause:** the limit of 1,000 levels is new in this release, and applied to every compilation.
- **Fix:** it applies only to new scripts and to keys with variables, which a sender can choose.
- **Test:** `RegexPatternTest.onlyANewScriptIsRefusedForTheDepthOfAKey`, which failed without the fix. No upgrade was run with such a script.
