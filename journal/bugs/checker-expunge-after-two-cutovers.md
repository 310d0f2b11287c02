# The fault checker ignored an expunge of a current UID

The fixed fault suite reported `TIMELINE_NEVER_REGRESSES` for one email. It was misfiled, moved to Archive and marked `\Deleted`. A correct
repair returned it to INBOX, and a faulty one put it back into Archive with `\Deleted`, as UID 86. After that commit a client listed
UID 86 and expunged it. The product removed it.

`GuardedDeletion` assumed that such an expunge names the UID from before both cutovers, and required the message to stay. That would
ignore an acknowledged `UID EXPUNGE` of a current `\Deleted` message, so the checker was wrong.

Allowing both results always would have been looser. The checker now compares the listing that supplied the UID with the commit that
last moved the message. An earlier listing requires the message to stay, a later one requires its removal, and only an overlap allows both.

A second reader (a model) agreed. On the failing record the old checker reports 2 violations and the new one none; with the record altered
to keep the message, it reports 2. Two things remain: a `CheckerTest` case, and requiring the removal when an overlapping listing already shows the new UID.
