# A folder keeps the UIDVALIDITY of a cancelled client's replacement (helpdesk-6)

**Found by** an independent tester (a model), in the fix of client-1.

**How it shows.** A client sends `DELETE` and `CREATE` for one name, with or without a second `DELETE`, and is cancelled. The mail returns, but not the UIDVALIDITY
that the guide promises.

**Cause (read).** A cutover creates no folder for a name that both timelines have, and `FormerFolders` keeps only a name's last folder.

**Test.** `history/helpdesk_recreated_folder_keeps_new_uid_validity`.

**This is a limit,** which the undo rules now state. Clients may have seen the replacement's higher UIDVALIDITY under that name, and the value must not fall.
