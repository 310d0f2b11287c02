# Unfinished IMAP commands ended a front-end (limits-6)

**Found by** an independent tester (a model), area limits.

**How it showed.** 426 sessions each sent 64 KB of FETCH items and withheld a literal; the front-end ran out of memory.

**Cause.** The item limit was checked after parsing, and a parsed item takes 36 times its text, of which 8 were reserved.

**Fix.** Lists are limited while they are read. Each list element and search key reserves 384 bytes, and each LIST pattern
also its copy of the reference. Sequence sets and flag lists hold no literal, so their larger temporary form never waits for
the client.

**Cost.** Repeated FETCH items now count towards the limit of 1,000, and a `HEADER.FIELDS` list has a limit of 10,000 names.

**Test.** `ResourceLimitTest.longListIsRefusedBeforeItsLiteralIsRequested` and
`unfinishedCommandReservesMemoryForItsParsedElements`, which failed without the fix.
`bug-tests/limits/long_commands_end_frontend.py` exits with 0 after the fix.
