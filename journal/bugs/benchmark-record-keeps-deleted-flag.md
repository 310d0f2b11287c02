# The benchmark's record kept `\Deleted` on a moved message

**Found** in the fourth undo of [the release candidate's full-size run](../design/where-the-time-goes-0.5.0.md): one of 68 million messages was in Archive with `\Seen`, and the record also expected `\Deleted`.
The record keeps a mailbox's first difference, so the two later undos reported it again.

**The history,** from `mailbox history`: the email was delivered to Junk, and got `\Deleted` there 47 ms before the first cutover. That returned it to INBOX without the flag. After the third undo the user moved it to Archive and read it.
The fourth undo returned to the faulty script, on whose timeline the source of that move has `\Deleted`.

**Cause.** Rule 4 says that the result of a move lacks `\Deleted` if its source lacked that live. The product followed it, and `undo verify` passed. `MessageState.move` did not have that clause.

**Fix and test.** The record removes the flag. `MessageStateTest.moveOfReturnedMailClearsTheDeletedFlagOnBothTimelines` failed before. The full size was not run again with the corrected record.

**A second difference** came from one `--realistic` run on one machine: a message was in INBOX and Trash after the second undo. Its data was not kept, and 12 further undos did not repeat it.
An independent tester (a model) got that state, on 0.4.0 too, by flagging a message through its old UID after a cutover to Junk and moving it to Trash by `COPY`. Rules 4, 7 and 9 specify it (duplicate-1), and the record cannot represent it. That this was the run's cause is inferred.
