# session-3: `undo verify` fails after the forward of a sender's repeat is refused

**Found by** an independent tester (a model). An email is forwarded without a copy. The user changes the forward's address, the site filter begins to add a keyword, and the sender repeats
the email. The relay refuses the new forward. The verification of an empty undo then reports a difference. A repair of the first delivery's flags does the same.

**Cause.** Live, `OutboxCommands.keepEmail` uses the fallback of the repeat's entry. In replay, `UserFilterReplay.addFallback` merges the actions but keeps
`earlier.verdict()`, so the INBOX message gets the first delivery's flags.

Fixed with [audit-7](audit-7-copies-of-refused-forward.md). `tests/bug-tests/history/session_refused_forward_of_repeat_fails_verification.py` passes.
