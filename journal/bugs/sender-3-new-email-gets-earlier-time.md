# sender-3: a new email gets the `currentdate` verdict of an earlier one

**Found by** an independent tester (a model). If filters take over 1 s, an email with an earlier one's Message-ID, subject and body is filtered as of that one's time, for up to a day.

**Cause.** `FilterInputs` omits `Date`, and `FilterResults.transferResult` also hands over the result of an email that has its 250.

**Fix.** The digest has `Date`. An email that agrees in that too counts as an attempt of the same one.

**Tests.** `FilterInputsTest` and `history/sender_new_email_gets_time_of_earlier_run`.
