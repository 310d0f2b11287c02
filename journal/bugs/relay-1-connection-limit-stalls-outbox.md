# relay-1: a relay's connection limit cut a node to 10 emails per second

Found by an independent tester (a model), with Exim's `smtp_accept_max`. The fix of assumptions-1 had caused it.

**Cause.** One refused connection stopped all senders from connecting for 10 s. That was harmless while the open connections stayed
open, but they now end after 9 emails.

**Fix.** Each sender has its own delay, which doubles from 20 ms to the retry interval, and restarts when it gets a connection.

**Cost.** In the first 10 s of an outage, each busy sender connects 9 times instead of once.

**Test.** `RelayProtocolTest.connectionLimitStopsOnlyTheSurplusSenders`
