# ledger-6: an incident's range omitted versions shorter than a bucket

**Found by** an independent tester (a model), as a gap in the fix of restart-3. The range stopped at the first of several brief partial corrections. A version without a whole bucket has no data, and buckets have 15 minutes after 4 hours.

**Fix.** Consecutive versions with at most one whole bucket each are compared together, in both directions.

**Cost.** A correct version among such brief ones can be part of the range.

**Limit.** The test's weaker fault loses 50% of the mail. With 30%, at night, one simulated seed still ended the range among the brief versions. The cause was not traced; the thresholds of the comparison are the likely one.

**Tests.** `IncidentTest.repairIncludesWeakerVersionsThatAreShorterThanABucket`; `history/ledger_incident_omits_brief_weaker_versions`.
