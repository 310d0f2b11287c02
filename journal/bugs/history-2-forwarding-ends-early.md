# Forwarding ended early after a paused commit (history-2)

**Found by** an independent tester (a model), area history.

**How it showed.** With a commit paused for longer than the retention window, a write to a retired UID 2 s after the cutover
got OK and did nothing.

**Cause.** A redirect has the time at which its stage began, and expired one window after that.

**Fix.** From feature level 3 on, a redirect also waits until the horizon has passed that time. The horizon crosses an undo
only whole, so it has then passed the cutover. The notice keeps the date at which its stage began.

**Cost.** Redirects stay for as long as a later undo holds the horizon back.

**Test.** `RetentionTest.uidIsForwardedForTheWindowAfterACutoverThatWasStagedEarlier`, which failed without the fix.
`bug-tests/history/paused_cutover_ends_forwarding_early.py` exits with 0 after the fix.
