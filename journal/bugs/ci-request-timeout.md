# Functional tests failed in CI when a request took over 2 s

**Found by** CI, for the second time ([the first](ci-first-delivery.md)). `MailDeliveryIT.concurrentTransactionsWithoutMessageIdEachStoreAnEmail`
got a closed connection. Its class took 152 s there, and 64 s on a saturated development machine.

**Cause.** Inferred, because CI keeps no node logs: a request that is unanswered after 2 s closes the connection or gets a temporary refusal, as
documented. Every test that sent a request without retrying was therefore a timed test. A race in the concurrent completion was ruled out as far as
60 rounds of that case can (480 transactions, each stored once, at a load near 80).

**Fix.** The system property `mailrewind.request_timeout_ms` replaces the 2 s. Unit tests, system tests and the loss cases without faults set 20 s. The
fault tests, the other loss cases, `OutageIT` and the tests of `client` keep the default. No assertion was relaxed, and two retries are gone:
`SteppedShard` no longer repeats an expired request, and `LargeUndoIT` no longer accepts `BYE`. It allows one `NO [UNAVAILABLE]` for each write.

**Check.** The system tests ran at a load near 90 while all their processes were frozen for 3 s about every 28 s. 395 of 397 passed; the fault
suite, `UpgradeIT`, `MixedReleaseIT` and `DistributionIT` were left out. One failure was Selenium's fixed 3 s wait for its driver's exit, now ignored.
In the other, `bench undo` read the status just after a freeze and found no front-end up; that window remains. Nodes of earlier releases ignore the property.

A second reader (a model) found no check for lost mail or a wrong answer removed. It noted that stalls of 2 to 20 s now pass these tests, so that only the
fault campaigns check P6, and that `LargeUndoIT` no longer runs with the shipped timeout.

| Rejected | Why |
| --- | --- |
| Retries in the test clients | A repeated `APPEND`, or mail without a Message-ID, may then be stored twice, so exact counts could not be asserted. |
| A longer default outside undos | It changes documented answers and the behaviour under overload, and tests with an undo would stay timed. |

**A product bug on the way.** `MailboxService.logFetch` logged the shown UIDs and then read under the request's deadline, so a fetch that had
an effect could be refused as one that had none. The read now has no deadline: `ShardHostTest.fetchThatIsLoggedAfterItsDeadlineIsAnswered`.

`LargeUndoIT` was later run once with the default of 2 s, at 8675a44b1. Its three tests passed, while the machine's load rose from 13 to 150.
