# history-4, delivery-19, races-10: identical anonymous emails were lost, misfiled or stored twice

Found by three independent testers (models), areas `history`, `delivery` and `races`. *Anonymous* mail has neither a `Received` field
nor a Message-ID, so each 250 must stand for an email of its own.

| Bug | Symptom |
| --- | --- |
| history-4 | Concurrent transactions for `ops@` and for `ops@` with `ops+pager@`: 4 or 5 of 400 emails were lost, and about 38 stored twice. |
| delivery-19 | The same alert for two aliases that the filter separates: 32 of 200 were twice in one folder and missing from the other. |
| races-10 | LMTP recipients A, B and an alias of A, with B's outcome unknown: the retry stored a second copy in A. |

## Cause

The first transaction to complete claims the stored email, which is right only if the transactions are interchangeable. The duplicate
records were per tag, so two transactions could share one record and not another, and aliases had no record of their own. In LMTP, A's
copy was completed although the alias got no reply.

## Fix

- From feature level 3, the front-end hashes the mailbox's envelope recipients, in order, into an anonymous email's fingerprints, and
  sends no tags. The shard is unchanged.
- LMTP ends its replies before the first recipient of any stored copy that is also named after the unknown outcome, and completes only
  the copies before that. Withholding just the completion would not do: the retry would name only the alias, and have another fingerprint.

## Cost

A retry of anonymous mail that names the mailbox differently, or that straddles the rise of the level, is stored again.

## Tests

Two cases of `DeliveryFailureTest`, which failed without the fix. `tagged_identical_email_is_lost_or_duplicated.py`,
`concurrent_identical_alerts_are_miscounted.py` and `lmtp_retry_duplicates_aliased_recipient.py` exit with 0.

## No fix exists for a retry under an alias (small-gaps)

The server sees a transaction for `ann@` without a reply, and then the same bytes for her alias `info@`. Either the second is a retry, or it is
another alert and the first one's retry is still to come. Both histories have the same bytes up to that point, and the second needs its 250.
Answering it with the stored email is delivery-19: that email has the envelope and the verdict of `ann@`. Comparing the two verdicts does not
help, because a later repair can test `envelope "to"`, and would then discard or misfile the only copy of the alert for `info@`.
An SMTP client never changes a recipient in a retry, so the second history is the likely one. The case is a limit, and no known issue.
`anonymous_retry_is_stored_once_per_recipient.py` replaces the script that expected one copy.
