# A folder keeps the UIDVALIDITY of a cancelled client's replacement (helpdesk-6)

**Found by** an independent tester (a model), in the fix of client-1.

**How it shows.** A client sends `DELETE` and `CREATE` for one name, with or without a second `DELETE`, and is cancelled. The mail returns, but not the UIDVALIDITY
that the guide promises.

**Cause (read).** A cutover creates no folder for a name that both timelines have, and `FormerFolders` keeps only a name's last folder.

**Test.** `history/helpdesk_recreated_folder_keeps_new_uid_validity`.

**This is a limit,** which the undo rules now state. Clients may have seen the replacement's higher UIDVALIDITY under that name, and the value must not fall.

**Failed attempt** ([patch](../patches/rules-former-name-and-anonymous-index.patch)). `FormerFolders` kept a name's first folder instead of its last. After `DELETE`, `CREATE` and `DELETE` by the
cancelled client, the original UIDVALIDITY returned. But it also did if the owner had sent the first two, so the owner's current folder got the lower value of a folder that was gone.

**No fix exists for every client.** Let one client cache the original, and another the replacement. The name can have only one of the two values, so one cache is void.
`STATUS` logs nothing, so the server cannot tell that nobody saw the replacement. Letting replay choose the original would serve mbsync, which keeps its first value,
but lowers the value for the others, against RFC 9051 2.3.1.1. That was not built.
