# Four searches froze a front-end (limits-12)

**Found by** an independent tester (a model), area limits.

**How it showed.** 2,400 `NOT TEXT` keys over a 1 MB header delayed another user's NOOP by 42 s.

**Cause.** A search gave up its thread only between messages and inside text parts.

**Fix.** It also does so before each key and each header field.

**Test.** `ResourceLimitTest.searchOfOneLargeHeaderEndsOnceItsClientHasLeft`, which failed without the fix.
`bug-tests/limits/text_search_stalls_frontend.py` exits with 0 after the fix.
