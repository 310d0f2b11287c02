# One SEARCH answered from both sides of a cutover (races-6)

**Found by** an independent tester (a model), area races.

**How it showed.** A cutover removed a keyword from 8,192 messages, and a concurrent search for it found 4,096.

**Cause.** Each page and each pass of a search reads the state of its moment.

**Fix.** Each page carries the mailbox's last undo, and the search starts again if that changes. Flag searches get the
number from a leader of 0.3.0 on.

**Cost.** A search that meets a cutover takes up to twice as long.

**Test.** `StaleSessionTest.searchAnswersFromOneTimeline`, which failed without the fix.
`bug-tests/races/search_mixes_timelines.py` exits with 0 after the fix.
