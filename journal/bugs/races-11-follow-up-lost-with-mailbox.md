# A long follow-up notice was lost with a mailbox deletion that was cancelled (races-11)

**Found by** an independent tester (a model), area races.

**How it showed.** 256 overridden deletions were never reported if the mailbox was deleted at once and an undo restored it.

**Cause.** The leader writes a notice of over 200 records later, and cancels that task for a deleted mailbox.

**Fix.** From feature level 3 on, the cutover that restores a mailbox queues the task of each undo whose notice is behind
its records.

**Test.** `ForwardingTest.longFollowUpNoticeOutlastsACancelledMailboxDeletion`, which failed without the fix.
`bug-tests/races/follow_up_notice_lost_with_mailbox_deletion.py` exits with 0 after the fix.
