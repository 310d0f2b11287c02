# Spool files of chunked downloads never expired (limits-7)

**Found by** an independent tester (a model), area limits.

**How it showed.** Ten idle sessions held 200 MB of unlinked files.

**Cause.** Nothing called `SectionCache.expireUnusedEntry`.

**Fix.** The connection calls it at each wake-up.

**Test.** `ResourceLimitTest.unusedSectionExpires`, which failed without the fix.
`bug-tests/limits/section_cache_never_expires.py` exits with 0 after the fix.
