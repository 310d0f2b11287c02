# A return to INBOX outlasts the revert of its repair (model-6, open)

- **Found by:** an independent tester (a model), area undo rules.
- **Symptom:** spam is moved from Junk to Work, a wrong repair keeps it, and the user empties Work, so it returns to INBOX. Reverting that repair leaves it there
  (`undo/revert_keeps_returned_mail_in_inbox`).
- **Cause:** the shard logs the return as a `SetFlags` and a `Move` in place of the removal, so no timeline has the removal. That was a decision: the follow-up notice
  has told the user that the message is back, as it does for a skipped forwarded deletion, which also holds on every timeline.
- **State:** not attempted. A fix would mark that `Move`, and remove the message on a timeline without its pending return. It must not lose the email if the user has
  since deleted the group's other messages. `CheckerTest` and the fault checker require the present behaviour, and would have to change with it.
