# A deletion followed a moved message that it was not meant for (undo-6, imap-6, races-2, races-3, W15)

**Found by** independent testers (models), areas undo, imap and races. W15 was a known issue.

**How it showed.** In four ways:
- `UID COPY 1:3` missed the retired UID 2, and the deletion of each single UID then reached it. The email was in no folder.
- An old `UID COPY 1:*` made a much later `UID STORE 1:* +FLAGS \Deleted` remove a message from another folder.
- CLOSE of an empty Junk expunged a rescued message that another session had marked in INBOX.
- Conversely, a plain EXPUNGE left a message that another session had marked before the cutover (W15).

**Cause.** Each connection paired COPY and deletion by the digest of their UID set, and rule 6 protects nothing that was
seen in INBOX. The shard did not know in which folder a message had got `\Deleted`.

**Fix.** From feature level 3 on, the shard decides:
- A forwarded `\Deleted` takes effect only if the message was copied and its email has another message. Otherwise the verb
  records it as skipped, and the follow-up notice lists it. "Copied" is the message's own mark or the session's
  `copied_uids`, which keeps a move that straddles the cutover, and a move to Trash by COPY, a move.
- A redirect records whether its message got `\Deleted` under that UID, and only then forwards an expunge. That makes it
  safe for a plain EXPUNGE to name every retired UID of its view.
- A session remembers copied UIDs instead of sets, and forgets those that it has since seen to be gone.

**Rejected.** By counterexample, without building them: remembering the missed UIDs per session (the COPY and the deletion
can use two connections); marking them in the shard (a COPY by sequence number or `$` spans no retired UID, and a client
that moves mail by FETCH sends no COPY); accepting an opened message (read, then archived by range: lost); the message count
alone (two retired messages of one email vouch for each other).

**Cost.** A stale client that really means to delete a moved message with `\Deleted` has to do so again, and gets a notice.
An EXPUNGE that removes messages which other sessions marked takes a second write.

**Test.** `StaleSessionTest`: `deletionKeepsAndReportsARetiredUidThatHasNoCopy`,
`earlierCopyForwardsNoDeletionOnceTheClientKnowsTheFolder`, `expungeSparesAMessageThatWasMarkedInItsNewFolder` and
`expungeRemovesARetiredUidThatAnotherSessionHadMarked`, which failed without the fix. The models of `UndoPropertyTest`,
`UndoCyclesIT` and the benchmark follow the new rule. `ForwardingTest` used to delete an opened message through its retired
UID; it now expects that only at level 2. `bug-tests/undo/stale_range_copy_then_single_deletes_lose_email.py` and
`bug-tests/imap/range_copy_then_single_deletion_loses_mail.py` and `bug-tests/races/old_copy_forwards_later_deletion.py` and
`bug-tests/races/late_close_expunges_rescued_message.py` exit with 0 after the fix.
