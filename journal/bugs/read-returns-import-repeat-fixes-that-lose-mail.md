# Results that stay, because their fixes lose mail (read-returns, import-repeat, duplicate-1)

**Found by** independent testers (models). In each case two intents reach the server as the same commands, and the other result loses mail for one of them. They are now limits.

| Id | Result | Fix that was tried | Counterexample |
| --- | --- | --- | --- |
| read-returns | An opened email that is moved to Trash by its old UID returns. | A forwarded `Move` of an opened message starts no guard. | `deliver Junk; open Junk; repair INBOX; move ~Junk Trash; delete Trash` leaves nothing. That is also a stale client emptying Junk while the user sees the email in INBOX, which logs no verb. Two examples fail, and `check_clients.py` loses an email in 20,000 histories. |
| read-returns-2 | A `\Deleted` through the old UID of an email's last message is skipped, so opened mail that a repair moved to Junk stays there. | Apply it to an opened message. | `deliver INBOX; open INBOX; repair Junk; delete ~INBOX` leaves nothing. That is also the end of a move whose `UID COPY 1:*`, on another connection, missed the retired UID, and of a download whose `FETCH` returned nothing. Neither logs a verb for the message, so the model's checks pass, but `StaleSessionTest` has both sequences. |
| duplicate-1 | An email that a program expunges and then uploads with other bytes exists twice. | An uploaded edition ends the guard of a family without a message. | `check_clients.py` loses the email in 2 of 20,000 histories: Junk is emptied, and a stale client then uploads its altered copy to the trash. An upload with less content would also replace the only full one. |
| duplicate-1 | About 1 in 1,000 model histories ends with a listed duplicate. | [Four attempts](../design/listed-duplicates.md) | Each that helps loses mail or flags. The count is 49 in 50,000. |
| import-repeat | A repeated import returns mail that the user has deleted. | Honour the record of the first import, as release 0.1.0 did. | `ImportTest.aRepeatedImportRestoresAnExpungedMessage` runs both: under that rule, importing a backup after a deletion adds nothing and succeeds (operator-2). The source, the mailbox and the command are the same in a migration's second pass, and the manual of 0.4.0 promises the restore. |
