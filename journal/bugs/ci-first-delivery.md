# A bug script failed in CI: its first delivery was not repeated

**Found by** CI. `races/late_close_expunges_rescued_message` ended with "Connection unexpectedly closed" in its set-up. It had passed in every
local run. The script had deleted its nodes' logs.

**Cause.** CI started eleven clusters, two fault tests and a property test in the same second, and the script was among the first. Five
such scripts on two cores, with their logs kept, all failed at their first delivery: one with the same error, and four with 451. The logs showed
timeouts and elections, and no exception. A write that takes over 2 s gets 451, or a closed connection if its outcome is unknown, and the sender
retries ([protocols](../../docs/reference/protocols.md#replies)). The scripts' sender did not, so they demanded more than the promises.

**Fix.**

- The harnesses of the loss cases deliver through `smtp_sender.py`, which repeats after those two answers for 60 s, and raises on any other.
  The checks are unchanged. A repeat that the product stored twice would fail them.
- CI starts the cases in the order of `loss-cases.txt`. Those with IMAP clients that do not retry come last, after the fault tests.
- The runner keeps the nodes' logs of a case that does not pass, and prints their last warnings.

**Rejected:** running a failed case again, which would hide a real race.

A second reader (a model) found one script less strict: `races/imported_uids_block_deliveries` checks a delivery, and now makes its single attempt itself.
Another noted that the three harnesses now repeat every delivery, and so no longer notice a temporary refusal, and that the new order changes the load. Their checks for lost mail are the same.

## The same in `UndoPropertyTest`

Two of its tests failed in one JVM on a machine that had lost a quarter of its CPU time to other tenants: a fetch got "the request expired before the node could execute it". The shard's other
timers are stepped there, but a request's 2 s follow the real clock. `SteppedShard` now repeats such a request with the same id, twice at most. Every other
refusal still fails the test. What paused the JVM was not traced.

**A second reader (a model) found this slightly weaker, and [a later fix](ci-request-timeout.md) removed the repetition.** It could hide a stall of over 2 s, or a request that is refused as expired after it had an effect. `MailboxService.logFetch` does
that already: it logs the shown UIDs, and then reads under the original deadline. The test should assert that the position is unchanged before it repeats, and `logFetch` should read without a deadline.
The method's comment is also wrong: the product's client has normally given up by then. `CommandWindowTest` should check the bound of 3 after every command again.
