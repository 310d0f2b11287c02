# ledger-7: an IMAP write during an undo takes two deadlines

**Found by** an independent tester (a model). It is the IMAP form of [census-2](census-2-completion-has-its-own-deadline.md).

**How it shows.** With an open undo and syncs of 0.8 s, a `STORE` gets OK after 3.2 s if mail has arrived in the folder, and otherwise after 1.6 s (P6).
Two campaigns on overloaded cores had such replies after 2.4 to 3.1 s, whose requests were not traced.

**Cause.** The reply announces the new message, and `SelectedFolder.claimRecent` waits for a second logged write with its own 2 s. Only `APPEND` shares one deadline among its requests.
By reading, `confirmSeen`, `readBeforeWrite` and `receiveRemainingChanges` in `MailboxAccess` each add another.

**Test.** `history/ledger_imap_write_takes_two_deadlines`. Open.
