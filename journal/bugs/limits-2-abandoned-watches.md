# One user's ended IDLE commands blocked a front-end (limits-2)

**Found by** an independent tester (a model), area limits.

**How it showed.** After 245,000 IDLE commands on alternating folders, every mailbox got 451.

**Cause.** A cancelled watch stays on its leader for up to 2 minutes, and counts against the link that all mailboxes share.

**Fix.** The front-end counts the cancelled watches that are still outstanding, also those of closed connections. A mailbox
may have 256, or one once the front-end has 32,768. At its limit, its new watches are not sent, and complete after a second
so that the session polls.

**Rejected.** A cancellation request: it doubles the requests of every folder change, and a leader of an earlier release
would not know it.

**Cost.** Such a mailbox learns of new mail up to a second later.

**Test.** `WatchSenderTest.mailboxWithManyCancelledWatchesPollsUntilOneHasEnded`, which failed without the fix.
`bug-tests/limits/abandoned_watches_block_frontend.py` exits with 0 after the fix.
