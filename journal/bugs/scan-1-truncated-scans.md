# scan-1: rspamd skipped checks above the spam threshold

**Found by** a model that profiled rescans. With the manual's `reject = null`, the highest threshold is 6, and rspamd stops there.
That changed 55 of 6,046 verdicts against complete scans.

**Fix.** The module sets `pass_all` on every scan. Documenting `check_all_filters` has the same effect, but is one more line to
forget, and a rescan could not detect its absence.

**Test.** `RelayGuideIT.scanContinuesAboveTheSpamThreshold`. Its first version used an ordinary rule, and also passed without the fix,
so the points now come from a prefilter.
