# A stage never caught up with its mailbox's writes

**Symptom.** `LargeUndoIT` did not end its commit in 180 s, twice. One email had 32,768 copies, and a client flagged one after another. The first failure
was taken for overload, because the machine was busy.

**Cause,** from the code. Replaying a write visits its whole family (`replay-family`), and so can take longer than applying it did. Each part of the stage then
has more writes to follow than the previous one. `WriteThrottle` refuses writes only after a number of *parts*, which the stage never reached.

**Fix.** A catch-up of over 500 ms within a stage starts the refusals at once. Rejected: charging the budget per verb, which would refuse
the cheap writes of every large, busy mailbox.

**A second bug.** The refusals reached clients as `BYE`, 60 times in one run. A front-end repeats a refused request every 25 ms, and its last attempt
had almost no time for an answer, so the outcome became unknown. It now makes no attempt in the last 300 ms.

**What remains.** With the first fix alone, both scenarios of the script still committed only after their writer had stopped at 300 s, and `one-family` had 53 failed
reads. With both fixes and the whole cluster on two cores, `LargeUndoIT` lost its connection. In a script with its commands, that was a `SUBSCRIBE` near the end of the commit,
probably while the session read the 32,768 changes. On more cores it passes.

**Tests.** `WriteThrottleTest`, `ShardRouteTest.refusedCallKeepsItsKnownOutcomeAtTheDeadline`, `LargeUndoIT` and `history/body_fetch_fails_during_cutover.py`.
