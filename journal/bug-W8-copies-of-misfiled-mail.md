# W8: a deleted copy returned beside its source, and a second message went to Junk (partly fixed)

- **Found by:** the developers, who documented three limits; an independent tester (a model), area `undo`, confirmed the first.
- **Symptom:** a user copied misfiled mail from Junk to Work and deleted the copy; the undo left two messages in INBOX. And a message that an
  earlier repair had put into Archive went to Junk in the next undo, once a client had listed it.
- **Cause:** a copy is protected because it may be a move's only remainder, which it is not while its source exists. Rule 2 knew only the surplus
  messages that the `Deliver` records.
- **Fix (rules version 3):** such a copy's deletion takes effect while its source is in the return folder. Honouring it alone would lose the email when
  the source is deleted next, because the copy made that handled; so the source loses that mark. A fallback message with an ordinal above 0 is
  reinstated in its observed folder.
- **What remains:** the copy still returns if a `Cutover` lies between the copy and its deletion, or if its source is a copy. Mail that got `\Seen`
  while displaced, and was opened only afterwards, can still return unread; that was not attempted.
- **Tests:** example 26 now expects one message, in `WorkedExamplesTest` and `UndoRulesIT`. It, `RuleDetailsTest.deletedCopyDoesNotReturnBesideItsSource`
  (its case without the source's deletion) and `secondMessageOfAnEarlierRepairStaysInItsFolderOnceShown` failed without the fix.
  `deleted_copy_returns_beside_source.py` exits with 0.
