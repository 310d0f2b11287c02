# COPY and MOVE skipped a missing message and answered OK (imap-5, undo-7)

**Found by** independent testers (models), areas imap and undo.

**How it showed.** `COPY 1:3` copied two messages after another session had moved one. `UID MOVE` of a copy that a cutover
had removed as surplus did nothing, and the client then deleted the email's last message.

**Cause.** The shard ignores a UID without a message. That is right for a UID which the client may have guessed, but not for
these two.

**Fix.** From feature level 3 on the shard refuses such a page with `NO [EXPUNGEISSUED]`. A command by sequence number sets
`require_all`. A cutover leaves a redirect in the state `REMOVED` for each seen message that it removes. If one cutover
moved a message and it is gone after a later one, nothing says who removed it, so that is refused too. A command that may
need several pages first lets the shard check its absent UIDs, so that no later page is refused after an earlier one has
applied. MOVE and UID COPY report the expunges before the NO, so a retry of the same ranges succeeds. COPY by number still
holds them back, because a pipelined STORE would hit other messages.

**Rejected.** My first check before the pages relied on the changes that come with the quota read, which has none; the test
ended with BYE. Reinstating the removed message would not cover a user who relies on it without naming it. For that case,
and for flags on a removed message, there is only the cutover's notice, which lists the removal.

**Cost.** One more read for a COPY or MOVE of over 15 messages, and one row per seen message that a cutover removes.

**Test.** `PagedWriteTest.transferBySequenceNumberOfAnExpungedMessageAppliesNothing`,
`transferOfARemovedUidInALaterPageAppliesNothing` and `StaleSessionTest.transferOfAMessageThatTheCutoverRemovedIsRefused`,
which failed without the fix. `UndoPropertyTest` models the refusal, also for staged cutovers.
`bug-tests/imap/copy_of_expunged_message_is_acknowledged.py` and `bug-tests/undo/stale_move_of_surplus_copy_loses_email.py`
exit with 0 after the fix.
