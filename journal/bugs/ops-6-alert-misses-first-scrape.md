# Two alerts missed what preceded the first scrape (ops-6)

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** `MailrewindCorruptData` did not fire for damage that a returning node's scrub found.

**Cause.** The rule had only `increase()`, which is 0 if a counter's first sample is above 0. So had `MailrewindCommandFailed`.

**Fix.** Both also fire for a counter above 0 in the first hour of its process.

**Test.** `AlertRulesTest` failed without the fix. `operator/corrupt_data_alert_misses_first_scrub` passes.
