# W8: a deleted copy returned beside its source, a second message went to Junk, and opened mail returned unread

- **Found by:** the developers, who documented three limits; an independent tester (a model), area `undo`, confirmed the first.
- **Symptom:** a user copied misfiled mail from Junk to Work and deleted the copy; the undo left two messages in INBOX. A message that an
  earlier repair had put into Archive went to Junk in the next undo, once a client had listed it. Mail that was marked read in bulk, then opened and
  deleted, returned unread.
- **Cause:** a copy is protected because it may be a move's only remainder, which it is not while its source exists. Rule 2 knew only the surplus
  messages that the `Deliver` records. And a client that opens a message with `\Seen` does not add the flag again, which is what counts as opening.
- **Fix (rules version 3):** a copy's deletion takes effect while any of its sources remains. Honouring it alone would lose the email when
  that source is deleted next, because the copy made it handled; so the source loses that mark and takes over the return folder. The link outlasts a `Cutover` as long as
  the copy's return folder does, since only a replay that starts earlier has either. A fallback message with an ordinal above 0 is
  reinstated in its observed folder. A `Fetch` of one displaced body lets the message keep its `\Seen`; it does not permit the deletion, because a synchronizer sends the same.
- **Cost:** mail that a user marks read in Junk, and that a synchronizer then downloads singly, returns read. The result of deleting a copy and its source in one
  verb now depends on their order, in which id survives; the reference model therefore names a folder's messages by UID, as the server does.
- **Tests:** example 26, `RuleDetailsTest.deletedCopyDoesNotReturnBesideItsSource`, `secondMessageOfAnEarlierRepairStaysInItsFolderOnceShown`,
  `mailThatWasOpenedAfterItWasMarkedReadReturnsRead` and six of the eight cases of `deletedCopyReturnsOnlyIfNoSourceRemains` failed without the fixes.
  `deleted_copy_returns_beside_source.py` and `deleted_copy_returns_after_other_undo.py` exit with 0.
