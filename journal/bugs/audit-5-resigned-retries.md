# audit-5, meter-4: a slow email whose retries differ was never accepted

**Found by** independent testers (models). While any undo was open, an email whose script takes over 2 s got 451 at each attempt if each had a new
DKIM-Signature. Without an undo, the same held above a minute.

**Cause.** The fixes of followup-4 (no waiting during an undo) and followup-5 (the exact fingerprint keys the cached result) together removed both ways in which it was accepted.

**Fix.** A kept result also has a digest of what the filters can observe (`FilterInputs`): their versions, the envelope, the results of `size` tests, the
fields that a test or an outgoing action may read, and the body. A retry with the same digest takes the result over. The digest also has the Message-ID and the
subject, or else the `Received` fields, so that a new email does not get an earlier run's `currentdate`.

The leader also waited 30 s for a large email's run, although the front-end gives up after 2 s during an undo. It then kept no result, and stored an
email whose sender had no reply. It now waits 1 s for any email, and the front-end asks again.

| Rejected | Why |
| --- | --- |
| A list of per-attempt fields | That was followup-5: a script can test any of them. |
| Caching each slow comparison | A script can also be slow through many short ones. |
| INBOX after some refusals | The verdict would depend on a clock, and a sender could evade the site filter. |

**Limit.** If each retry has a new value in a tested field, each needs a new run, and during an undo a write is answered within 2 s.

**Cost.** One more read and SHA-256 of an email whose run took over 1 s, and of each email that leaves the request pool while its mailbox has a kept result.

**Tests.** `FilterInputsTest`, `UserFilterLimitTest.retryWithAnotherSignatureGetsTheResultOfALongRunWhileItsDuplicateTestHolds` and
`history/recheck_open_undo_refuses_resigned_retries`.
