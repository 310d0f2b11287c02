# undo-2: a Message-ID alone made an `APPEND` a copy

- **Found by:** an independent tester (a model), area `undo`.
- **Symptom:** a list's edition of the user's own post was misfiled into Junk, the mail program appended its Sent copy, and Junk was
  emptied unread. The undo did not restore the post, and no notice listed it.
- **Cause:** `EmailCommands.findSource` chose the source by Message-ID. Replay then marked it as copied, which ends rule 6's protection.
- **Fix:** from feature level 3 the source's body must have been shown, and the appended email must have the source's first `Received`
  field (or neither has one). Equal bytes would be too strict, since mbsync adds `X-TUID`. For verbs that earlier releases stored,
  rules version 3 ignores a source whose body was not shown.
- **Limit:** a stored verb whose source had been downloaded still counts as a copy. Its record does not tell the editions apart.
- **Cost:** two header reads on the apply thread for an `APPEND` whose Message-ID matches a downloaded message.
- **Test:** `AppendSourceTest`, whose three cases of loss failed without the fix. `sent_copy_unprotects_misfiled_mail.py` exits with 0.
