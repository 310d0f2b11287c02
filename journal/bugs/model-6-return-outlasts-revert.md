# A return to INBOX outlasts the revert of its repair (model-6)

- **Found by:** an independent tester (a model), area undo rules.
- **Symptom:** spam is moved from Junk to Work, a wrong repair keeps it, and the user empties Work, so it returns to INBOX. Reverting that repair leaves it there
  (`undo/revert_keeps_returned_mail_in_inbox`).
- **Cause:** the shard logs the return as a `SetFlags` and a `Move` in place of the removal, so no timeline has the removal. That was a decision: the follow-up notice
  has told the user that the message is back, as it does for a skipped forwarded deletion, which also holds on every timeline.
- **Attempt:** [reversible-return.patch](../patches/reversible-return.patch), against ca4b0553. Both verbs record the removal that they replace, and replay applies it if their
  undo is reverted and the message has no pending return. The returned message counts as not yet shown, and becomes a fallback.
- **Result:** four of its five cases in `ReturnFoldersTest` pass, as do the existing ones. The revert removes the spam, mail listed since goes to Junk, deleting a copy
  keeps the returned message, and a redo returns it again. The fifth loses the email: the user has a copy in Trash that was made by `APPEND`, and empties Trash after
  the return. That copy has another email id and is in no group, so its deletion does not reinstate the fallback.
- **State in 0.3.0:** open, and the patch is not applied. This does not show that no fix exists. The next step is to reinstate the fallback on the deletion of an appended copy too.
  The model of `UndoPropertyTest`, its invariant 4, `CheckerTest` and the fault checker require the present behaviour, and the patch does not change them.
- **Later:** [the changed undo rules](../design/undo-rules-changed-tests.md) fixed it, and the script passes.
