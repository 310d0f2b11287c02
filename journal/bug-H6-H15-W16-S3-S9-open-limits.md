# H6, H15, W16, S3, S9: limits that remain

All were the developers' notes. The scripts are in `bug-tests/limits/`.

## H6: admin requests continue after their client has left

Responses are now in the memory budget (limits-15). `abandoned_admin_requests_hold_permits.py` showed the rest: 520 abandoned
long polls of a read-only token made even `/healthz` answer 503. Admin tokens, read-only queries, metrics and public routes
now have separate permits (`RouterTest`; it failed with shared permits). **Open:** the requests still run to their end, and
keep other read-only queries out for up to 30 s. The connection does not read while a request runs, so it does not notice the
close, and interrupting a handler could close a file channel that it shares. Cancellation was not attempted.

## H15: blocking work on event loops

**Open.** `stalled_spool_delays_connections.py` delays one file operation of the spool by 3 s, and a NOOP on another SMTP
connection then waits as long. Moving the spool off the event loop was not attempted. The other cases of that note, the
second hash, the certificate's file times and the follower's lock, were not tested.

## W16: Sieve

The race of `duplicate` is fixed with delivery-11. **Open:** tests see only 512 KiB of a header block, so padding hides a later
field (`header_padding_evades_filter.py`). The store keeps 1 MiB of a header for replay, so a higher limit only moves the
threshold; refusing such emails would end it, but changes which mail is accepted, and was not attempted. The rest is as
specified: RFC 5228 2.10.6 keeps an email in INBOX after a runtime error, and `i;ascii-numeric` ranks a value without a
leading digit as infinity.

## S3: a flood of small emails delays light users

**Open, without a script.** Its measure is a latency while the front-end's processors are saturated, which `bench overload`
produces and a script on a shared machine cannot judge. It was not measured again.

## S9: weak components

**Open, without a script.** Imported MD5 and SHA hashes are kept as they are, because only a login has the password with
which to replace one. SOFAJRaft's message classes parse only what authenticated nodes send. Neither changes an answer that
a client could observe.
