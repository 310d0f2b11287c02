# verdict-1: a new email is discarded or rejected as of an earlier one's time

**Found by** an independent tester (a model). Filters take over 1 s, and drop mail until a certain time. A second email with the same inputs arrives afterwards, gets 250, and is dropped too.

**Cause.** `EmailIntake.restrictResult` keeps two results that depend on the time. One is that of a `header` test on `Received`, whose date `FilterInputs.removeDate` omits from the digest.
The other is a rejection after a `currentdate` test, because `OutgoingActions.replacesCopy` includes rejections.

**Fix.** Once a result that may depend on the time has been logged, it stays only for an email that is recognized as a repeat, or that is forwarded and not anonymous.
A filter that may read `Received` counts as depending on the time. Rejected: adding the date to the digest, because such a filter could then never accept a re-signed retry.

**Cost.** During an undo, an email for two slow mailboxes can wait at its sender if both discard or reject it by such a filter.

**Tests.** `UserFilterLimitTest`: `repeatOfARejectedEmailIsFilteredAsOfItsOwnTime`, `repeatOfADiscardedEmailIsFilteredWithItsOwnReceivedField`; `history/verdict_new_email_gets_earlier_discard`.
