# FETCH BODY[] ended with BYE while a cutover refused writes (history-3)

**Found by** an independent tester (a model), area history.

**How it showed.** Reads of an untouched message failed for 8 to 30 s while a writer outpaced a staged cutover.

**Cause.** The `\Seen` of a FETCH was an ordinary write, which the leader refuses for that mailbox.

**Fix.** The front-end marks it `implicit`, and the leader admits it as it does a logged fetch. The mark is removed before
the command is logged, and is sent from feature level 3 on. Refused writes still end with BYE, not NO, because clients drop
a queued action after NO.

**Cost.** A reader of messages that the cutover changes makes it stage their rows again.

**Test.** `ShardContractTest.bodyFetchIsServedWhileACutoverRefusesWrites`, which failed without the fix.
`bug-tests/history/body_fetch_fails_during_cutover.py` exits with 0 after the fix.
