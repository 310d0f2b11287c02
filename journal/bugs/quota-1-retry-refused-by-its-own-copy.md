# quota-1: a retry got 452 from the mailbox that it had filled

`RCPT` let a possible repeat through only if the mailbox was within its quota and the retained history held a delivery of that sender and
size. `retry_is_refused_by_its_own_copy.exceeded` showed the first gap. The sender then bounced an email that was stored.

| Option | Outcome |
| --- | --- |
| Remove only the early return | A retention window below 7 days, or one that the budget shortens, still refuses the retry. |
| A row by sender and size, only in mailboxes with a quota | It misses a quota that is set between the attempts. |
| That row for every delivery | Chosen. It costs one write of about 30 bytes, and `RCPT` makes one seek instead of reading up to 10,000 verbs. |
| Decide after `DATA` over LMTP | Not done. With the row it gains only if the declared size is off by over 4 KiB, and every retry to a full mailbox would transfer the email. |

A key with the exact size added a row for every size that a sender used, which `rowCountLevelsOffUnderSteadyLoad` noticed. Sizes are now rounded down to 256 bytes.

The history scan remains for deliveries from before feature level 4, which have no row. `DeliveryTest` had asserted the refusal above
the quota; it now asserts that only another sender is refused.

## The duplicate window

L7, W7 and L8 are undecidable: two senders that mean different things send the same bytes. They are documented limits, and L7's 7 days are a setting.
Replicas must agree on it, so the leader logs its value when it differs from the shard's. Putting it in each delivery and reclaim command would cost log bytes for a
constant. Records live at least 7 days, because imports use the same rows. The minimum is an hour: an anonymous email whose record expired
before its completion would be stored twice.
