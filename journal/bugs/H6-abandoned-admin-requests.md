# Admin requests continued after their client had left (H6)

**Found by** the developers' seventh review.

**How it showed.** A read-only token started 520 long polls and closed their connections. Other queries got 503 for 30 s.

**Cause.** The connection did not read while a request ran, so it did not notice the close.

**Fix.** It keeps one read pending. When the connection closes, or a second after the client has closed its side, a query's thread is interrupted, and a
scan of the shards stops after its present page. A change runs to its end. Before that, responses had entered the memory budget (limits-15), and each
access level had got its own permits (`RouterTest`).

**Cost.** A client that half-closes, as `nc` does, gets a 503 for a query that takes over a second.

**Test.** `HttpConnectionTest`. Its first case failed with the interrupts disabled. It passed before the fix was whole: the wait for the
coordinator ignored interrupts, which `abandoned_admin_requests_hold_permits.py` showed. That script now exits with 0.
