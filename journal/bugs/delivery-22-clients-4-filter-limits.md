# delivery-22, clients-4: a sender could take a verdict beyond a mailbox's limits

**Found by** independent testers (models), areas delivery and clients.

**How it showed.** With `fileinto :create` on a recipient's tag, a sender created over 20,000 folders, after which the user
could create none (delivery-22). With `addflag "${1}"`, an email that got 257 keywords was deferred for ever and aborted
undos (clients-4).

**Cause.** Only IMAP's folder commands checked the folder count. The keyword limit was checked after the script had ended,
outside its error handling.

**Fix.** From feature level 3, a delivery to a mailbox with 17,000 folders loses `:create` for missing folders before it
is recorded, and goes to INBOX. The limit is below 20,000 so that the user keeps room. A repair of rules version 3 limits
its new verdicts in the same way. Such a recorded verdict is not the filter's own, so a replay takes no shortcut for a
delivery whose target is missing. Too many keywords are a runtime error, which keeps the email in INBOX without flags; that
used to throw, so no earlier verdict changes.

**Cost.** In a mailbox with 17,000 folders, filters create none.

**Tests.** `ReplayShortcutsTest.filterCreatesNoFolderAtItsLimit`, `DecodingVersionTest.excessKeywordsAreARuntimeError`.
Both failed with their checks disabled. Both scripts were run again and pass.
