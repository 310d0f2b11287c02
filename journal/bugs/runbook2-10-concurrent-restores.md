# runbook2-10: Two restores at once return an email twice

Found by an independent tester (a model). Two deleted folders held the same 200 emails. After a restore with `--into` and a concurrent one
without it, they were in that folder and in one of their own. In sequence, either order gives no such copy.

- **Cause:** `RestoreQuery.createCommand` allows a second-folder email further messages, and `RestoreCommands.restoreMessages` then ignores other folders.
  Neither checks that the same restore has added those messages.
- **Test:** `history/runbook2_concurrent_restores_duplicate_mail.py`.
- **Fix:** A message for a second folder [ignores only the messages that its selection saw or its own restore added](rules-2-6-restore-after-undo-and-large-restores.md).
