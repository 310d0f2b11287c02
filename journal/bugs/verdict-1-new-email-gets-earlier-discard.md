# verdict-1: a new email is discarded or rejected as of an earlier one's time (open)

**Found by** an independent tester (a model). Filters take over 1 s, and drop mail until a certain time. A second email with the same inputs arrives afterwards, gets 250, and is dropped too.

**Cause.** `EmailIntake.restrictResult` keeps two results that depend on the time. One is that of a `header` test on `Received`, whose date `FilterInputs.removeDate` omits from the digest.
The other is a rejection after a `currentdate` test, because `OutgoingActions.replacesCopy` includes rejections.

Open. `tests/bug-tests/history/verdict_new_email_gets_earlier_discard.py` shows it.
