# H6, H15, W16, S3, S9: limits that remain

All were the developers' notes. The scripts are in `bug-tests/limits/`.

## H6: admin requests continue after their client has left

Responses are now in the memory budget (limits-15). `abandoned_admin_requests_hold_permits.py` showed the rest: 520 abandoned
long polls of a read-only token made even `/healthz` answer 503. Admin tokens, read-only queries, metrics and public routes
now have separate permits (`RouterTest`; it failed with shared permits). **Open:** the requests still run to their end, and
keep other read-only queries out for up to 30 s. The connection does not read while a request runs, so it does not notice the
close, and interrupting a handler could close a file channel that it shares. Cancellation was not attempted.

## H15, W16

See [the spool](bug-H8-H15-protocols-2-spool.md) and [header padding](bug-W16-header-padding.md).

## S3: a flood of small emails delays light users

**Open, without a script.** Its measure is a latency while the front-end's processors are saturated, which `bench overload`
produces and a script on a shared machine cannot judge. It was not measured again.

## S9: weak components

**Open, without a script.** Imported MD5 and SHA hashes are kept as they are, because only a login has the password with
which to replace one. SOFAJRaft's message classes parse only what authenticated nodes send. Neither changes an answer that
a client could observe.
