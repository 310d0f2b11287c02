# A stage never caught up with its mailbox's writes

**Symptom.** `LargeUndoIT` did not end its commit in 180 s, twice. One email had 32,768 copies, and a client flagged one after another. The first failure
was taken for overload, because the machine was busy.

**Cause,** from the code. Replaying a write visits its whole family (`replay-family`), and so can take longer than applying it did. Each part of the stage then
has more writes to follow than the previous one. `WriteThrottle` refuses writes only after a number of *parts*, which the stage never reached.

**Fix.** A catch-up of over 500 ms within a stage starts the refusals at once. Rejected: charging the budget per verb, which would refuse
the cheap writes of every large, busy mailbox.

**A wrong guess.** The refusals reached IMAP clients as `BYE`. A front-end repeats a refused request every 25 ms, and its last attempt has almost no time
for an answer, which makes the outcome unknown. I removed the attempts of the last 300 ms, and the `BYE` stayed: IMAP gives it on purpose for any write that times out,
because clients drop a queued action after `NO`. The change remains for deliveries, which get 451 only if the outcome is known. Only a unit test shows that.

**A changed test.** `LargeUndoIT` failed on that `BYE` once the refusals began earlier. It had passed only while no refusal lasted 2 s, which P6 does not promise.
Its client now connects again and repeats the write, at most 15 times, so **it no longer requires that every write is answered at once.** It now also requires that every flag survives.

**What remains.** Both scenarios of the script still committed only after their writer had stopped at 300 s, and `one-family` had 53 failed reads. That is `replay-family`.

**Tests.** `WriteThrottleTest`, `ShardRouteTest.refusedCallKeepsItsKnownOutcomeAtTheDeadline`, `LargeUndoIT` and `history/body_fetch_fails_during_cutover.py`.
