# L7, L8, W7: transactions that two senders mean differently (not fixed)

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
- **A single dot after a bare LF elsewhere in the email** proves that the sender does not stuff there. It decides only the emails that have such a
  line, and only after all of the data has been read and stored.

The three scripts exit with 1, and their controls with 0.
