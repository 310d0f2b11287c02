# A stale upload ended a guard

Found by the invariant "misfiled mail survives" on the Java port, in 2 of 100,000 histories. Release 0.3.0 keeps the email in both, on a real cluster.

Misfiled mail is in Archive, and another client marks it `\Deleted`. The repair returns it to INBOX. A synchronizer that has not noticed uploads its cached
body. The server takes the message in INBOX as the source, so rule 8 saw a transfer out of the home and ended the guard. Cancelling the other client then
leaves the message in Archive without its guard, and emptying Archive loses it. An `Append`'s observed folder is only the server's guess.

| Option | 200,000 histories of `check_clients.py` | |
| --- | --- | --- |
| No `Append` ends a guard, except one to INBOX or the home. | 89 deliberate deletions by a synchronizer come back; 201 duplicates instead of 187 | Rejected |
| An `Append` counts only if its source is in INBOX or the home on the computed timeline too. | No change | Chosen; both histories keep the email |
