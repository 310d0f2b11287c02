# L7, L8, W7: transactions that two senders mean differently (partly fixed)

The developers documented these limits, and an independent tester (a model), area `delivery`, confirmed each. In each, two senders put the
same bytes on the wire and need opposite results, so no server is right for both.

| Bug | The server receives | One sender needs | The other needs | The server serves | Script |
| --- | --- | --- | --- | --- | --- |
| L7 | The same relayed email twice | It missed the 250: one message | It sends twice on purpose: two | The first | `intended_repeat_is_suppressed.py` |
| W7 | The same email without `Received` and Message-ID twice | It missed the 250: one message | It is a repeating alert: two | The second | `anonymous_retry_is_stored_twice.py` |
| L8 | Two dots after a bare LF | It stuffs after every LF: one dot | It stuffs only after CRLF: two | The first | `two_dots_after_bare_lf_lose_one.py` |

The defaults follow the likelier sender. An MTA gives each email it accepts a new `Received` field, so equal relayed bytes are nearly always a
retry. Python's smtplib stuffs after every LF.

## Evidence that was considered

- **A `QUIT` after the 250** does not prove that the sender read the reply: it may be pipelined, and an MTA can crash before it updates its queue.
  Its absence proves nothing either, since many scripts just close. Using it for W7 would drop their intended repeats, which is a loss.
- **A second transaction on the same connection** proves that no reply was lost, but not that two messages are meant. An MTA that expands two aliases
  to one mailbox can send the same bytes to it twice, on one connection or two. That must give one copy either way.
- **Refusing a doubled dot after a bare LF** would bounce every email with LF line ends from smtplib that has a line starting with a dot.

## A second review

Another developer (a model) checked the argument. It holds for the three cases above, but not for all that these items listed. Three parts were decidable:

| Part | Fix | Test, which failed without it |
| --- | --- | --- |
| W7: the completion's outcome was unknown after 2 s, as in a failover. The connection closed, and if the completion had applied, the retry was stored again. | The front-end repeats the same request for up to 2 minutes, until the shard answers or the sender leaves. The cost is that wait. | `ShardRouteTest.repeatsACallWithAnUnknownOutcomeUntilItsResolutionDeadline` |
| L7: two concurrent emails without `Received` and Message-ID that differed only in `Envelope-to`, `Return-path` or `Delivery-date` counted as one, so one was stored twice and the other not at all. | No MTA has relayed them, so from feature level 3 all of their bytes count. | `DeliveryFailureTest.anonymousEmailsThatDifferInAPerAttemptFieldAreDistinct` |
| L8: a single dot after a bare LF proves that the sender does not stuff there. | Later doubled dots of that email are kept. Since 0.5.0, earlier ones are restored in the spool at the end; each dot after a bare LF before that line was one of them, so one offset records them all. | `DataReaderTest` |

The first two were found by reading the code, and were not reproduced on a cluster.

The three scripts exit with 1, and their controls with 0.
