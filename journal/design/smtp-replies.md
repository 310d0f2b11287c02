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

## Identical transactions without a Message-ID

Release 0.1.0 made the second of two identical transactions wait 4 s for the first, and then took it for a retry. A
first transaction that stayed open longer lost one of two acknowledged emails, and a leader with a slow clock never
ended the wait.

| Option | Outcome |
| --- | --- |
| A longer timeout, or a lease that the front-end renews | Still depends on clocks, and a paused front-end still loses an email |
| The later transaction takes the record over, and the earlier one delivers again | Two transactions can take it from each other for ever |
| **The completion is a compare-and-delete** | Chosen. The first to complete owns the stored email. A loser delivers once more without a fingerprint, which needs no completion. No wait and no clock. |

Mail with a Message-ID and no Received field now completes too, which costs it a second log entry. Completing after the
250 would save that latency, but a crash in between would drop the next intended repeat. Treating a single recipient's
delivery as its own completion would duplicate a retry that follows an outage of over an hour. Mail from an MTA has a
Received field and pays nothing.
