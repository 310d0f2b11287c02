# What SMTP answers when shards fail

## Problem

An SMTP transaction has one reply, but its recipients live on shards that fail independently. A wrong 250 loses mail, a
wrong 5xx bounces it, and a 4xx claims that nothing was stored. These are decisions by reasoning, without measurements;
`DeliveryFailureTest` holds a transcript for each failure.

| Case | Chosen | Rejected, and why |
| --- | --- | --- |
| Unknown or partial outcome | Close without a reply; the retry is recognized by its fingerprint. | A commit protocol across shards: a second round on every delivery, and the 250 can still be lost. |
| A mailbox is deleted between RCPT and the end of DATA | 451, or close if other recipients have the email. The retry gets 550 at RCPT. | 550 at the end of DATA would bounce the other recipients too. |
| Over quota | 452 | 552 could bounce an email that the mailbox already holds: the first attempt may be what filled it. |
| DATA after every RCPT was deferred | 451 | The usual 503 is a permanent reply caused by our own outage. |
| Completion of mail without Message-ID or Received is not confirmed | Close without a reply, which risks a duplicate. | 250 would leave the record open, and the sender's next intended repeat would be dropped. |
| The client disconnects during the commit | Keep reading up to 16 KiB to notice it, and skip the completion. | Pausing reads hides the disconnect, so the retry would be stored twice. |

## Dots after a bare LF

Only CRLF.CRLF ends DATA, which prevents SMTP smuggling. Unstuffing is ambiguous for mail with bare LF: RFC 5321 knows
no line start there, but a client that stuffs after every LF, as Python's smtplib does for bytes, doubles the dot. A
doubled dot is therefore unstuffed and a single one kept. This recovers both kinds of sender, except a strict sender's
line that starts with two dots after a bare LF, which loses one.
