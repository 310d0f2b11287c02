# outbox-8, outbox-10, lead 13, assumptions-2, assumptions-4, plain-relay: the SMTP client departed from the RFCs

Found by an independent tester (a model). It took 250 for 354, gave up after 40 s, missed a refusal during the data, sent U-labels, turned a bare CR into a line break, and had no TLS.

**Cause.** One test, `code < 400`, and one timeout served all commands, and extensions were found as substrings.

**Fix.** Each command names its reply class and its timeout from RFC 5321 4.5.3.2. The client declares and checks `SIZE`, reads an early reply,
sends A-labels, and counts mail as refused if the relay lacks an extension that it needs. Replies are encoded to fit instead.

| Choice | Reason |
| --- | --- |
| A forward has `SMTPUTF8` only for its addresses, or if it arrived with it and has a UTF-8 header. | With the parameter, Postfix bounces old 8-bit headers at a later server that lacks the extension. |
| A bare CR becomes a space, and the original is kept. | A refusal would hide the email from a user who reads only the forwards. `BDAT` would leave the problem to the next server. |
| TLS checks no certificate, and a failed handshake falls back to clear text. | Debian's Postfix offers a self-signed one, and these relays worked with 0.4.0. |
| No client library. None was tried. | The claim needs a pause between the data and the dot, and the early reply needs the socket. That leaves little for one to do. |

Postfix 3 and Exim 4, both demanding TLS, each took 151 forwards and 4 kinds of reply from a real node, and their 31 refusals ended in INBOX.

**Cost.** A hung relay holds a connection for 5 minutes. A relay without `8BITMIME` no longer gets 8-bit forwards.

**Test.** `RelayProtocolTest`. Only `slow_relay_never_gets_forward.py` shows the timeouts.
