# tools-8: a deleted mailbox's aliases deliver to the next owner of its address (open)

- **Found by:** an independent tester (a model), on 0.4.0.
- **Symptom:** a mailbox with an alias is deleted, and its address is created again after the retention window. The new owner gets the alias's mail,
  and neither command mentions it. If the old address becomes an alias instead, the first alias gets 550.
- **Cause (read, not traced):** an alias row holds only the target's address, and nothing removes it.
- **Fix:** not attempted. Store the target's incarnation (its `firstFolderId`) in the alias, and list the aliases in the output of `mailbox delete`.
- **Test:** the script `tools_new_mailbox_inherits_aliases`, an expected failure.
