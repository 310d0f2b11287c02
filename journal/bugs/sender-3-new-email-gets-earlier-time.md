# sender-3: a new email gets the `currentdate` verdict of an earlier one (open)

**Found by** an independent tester (a model). If filters take over 1 s, an email with an earlier one's Message-ID, subject and body is filtered as of that one's time, for up to a day.

**Cause.** `FilterInputs` omits `Date`, and `FilterResults.transferResult` also hands over the result of an email that has its 250.

Open. `tests/bug-tests/history/sender_new_email_gets_time_of_earlier_run.py` shows it.
