# Two UIDs of one message in different pages (proof-1, proof-2)

**Found by** an independent tester (a model), checking the [fix of model-1](model-1-retired-uid-shadows-live-uid.md).

| Id | How it showed | Cause | Fix, from feature level 3 |
| --- | --- | --- | --- |
| proof-1 | After an undo, a revert and the undo again, `COPY 1:*` made 400 messages of 300 | Two retired UIDs of a message were merged only within a page | A page leaves out a message that a retired UID of a later page selects |
| proof-2 | A follow-up notice listed messages as `not-forwarded` that the command had moved | A spanned UID was compared only with the messages of its own page | It is compared with the live UIDs of all pages; `completed_uids` carries those of the earlier ones |

**Cost.** A page with a UID that was retired two or more undos ago reads the command's remaining retired UIDs. That was not timed.

**Limits,** by reading the code. A request carries a bounded number of ranges, so both faults remain for a command with over about a thousand.
The false report also remains for a message that another page names by a second retired UID. A `COPY` by sequence number that names a message
twice warns with `* NO [EXPUNGEISSUED]`, although the message was copied once.

**Tests.** `PagedWriteTest.transferByTwoRetiredUidsInDifferentPagesAppliesOnce` and `rangeReportsNoMessageWhoseLiveUidIsInAnotherPage` failed without
the fixes. `undo/two_retired_uids_copy_message_twice` and `undo/paged_range_reports_moved_mail_as_restored` pass.
