# fence-2: a regex that hangs release 0.2.0 could be activated during the upgrade

**Found by** an independent tester (a model), area fence, in this round's fix of delivery-2.

**How it showed.** With the storage nodes upgraded and the level still 2, `filter set` accepted a key that spans U+1C80.
After the nodes had gone back to 0.2.0, every delivery hung.

**Cause.** The fix made such keys compile, but scripts with `regex` still required only level 2.

**Fix.** A new script that requires `regex` needs level 3. Checking the keys alone would miss those with variables. Stored
scripts are not checked again.

**Cost.** No filter or repair with `regex` can be set until the upgrade has finished.

**Test.** `DecodingVersionTest.regexNeedsLevel3`, which failed without the fix. The script was run again and passes.
