# SIGTERM dropped a running request of the admin API (wire-8)

**Found by** an independent tester (a model), area clients.

**How it showed.** A storage node got SIGTERM during `POST /mailboxes`, and closed the connection without a response.

**Cause.** `HttpConnection` handled the drain event, but the node closed its admin listener without draining it. The handler
would also have closed a connection whose body was still arriving or whose response was still being written.

**Fix.** The node drains the listener before it stops anything else. An admitted request counts as running from its head until
its response is written. A change gets 20 s, because `cluster down` kills a node after 30 s and the leaderships must still move.
A query gets 3 s, so that a long poll does not delay each restart by 20 s.

**Limit.** A batch that hashes passwords for minutes outlasts any stop timeout, so it still loses its connection.

**Test.** `NodeContextTest.closeAnswersTheAdminRequestInProgress` and `bug-tests/imap/sigterm_drops_admin_request.py` failed
before the fix and pass after it.
