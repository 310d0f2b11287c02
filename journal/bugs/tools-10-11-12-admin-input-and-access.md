# tools-10, tools-11 and tools-12: a forged notice mark, a visible script and ignored parameters

**Found by** an independent tester (a model), on 0.4.0. It saw tools-12 once, and listed it as a lead.

| Id | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| tools-10 | A Maildir import gave ordinary mail `$UndoNotice`, so no restore returned it. | Only the mbox reader removed that keyword. | The Maildir reader keeps it only for a file that an export has named. | `SourceReadersTest.anotherServersMessageCannotBecomeANotice` |
| tools-11 | `GET /undo` showed a read-only token the script of `--user-filter`. | `UndoJson` ignored the token. | Such a token gets a comment in its place, so the field still tells the kind of repair. | `UndoJsonTest.readOnlyTokenDoesNotSeeAUsersScript` |
| tools-12 | `POST /purges?dry_run=true&mailbox=X` purged every mailbox, and `DELETE /mailboxes/X?dry_run=true` deleted. | Unknown fields of a body were refused, but unknown query parameters were ignored. | Each action names its parameters, and refuses others. Reads still ignore them. | `RouterTest.actionRefusesAnUnknownQueryParameter` |
