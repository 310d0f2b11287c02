# Results that stay, because their fixes lose mail (read-returns, import-repeat, duplicate-1), and full-6

**Found by** independent testers (models).

| Id | Result | Fix that was considered | Counterexample |
| --- | --- | --- | --- |
| read-returns | An opened email that is moved to Trash by its old UID returns. | Start no guard for an opened email. | `deliver Junk; repair INBOX; open INBOX; move ~Junk Trash; delete Trash` then leaves nothing in the model: a stale client empties its view of Junk, and takes mail that the user has just read in INBOX. The same follows if the user had also opened it in Junk, so the time of the opening does not separate the cases. |
| read-returns-2 | A `\Deleted` through the old UID of an email's last message is skipped, so opened mail that a repair moved to Junk stays there. | Apply it to an opened message. | Not run. A client also deletes after a range `COPY` that did not name the retired UID, and having opened the email does not show that the copy exists. |
| import-repeat | A repeated import returns mail that the user has deleted. | Honour the record of the first import. | Not run. Importing the same backup is how an operator gets back mail that was deleted after a first import, and that import would then add nothing and succeed. |
| duplicate-1 | About 1 in 1,000 model histories ends with a listed duplicate. | [Four attempts](../design/listed-duplicates.md) | Each that helps loses mail or flags. Rules version 5 leaves the count at 49 in 50,000. |

**full-6 is not explained.** After the cancellation of a purge of Junk, the folder held 1,095 messages fewer than the 4,070,145 reported changes. The model does not show
it: in 11,900 histories with up to five filter repairs, reverts and forwarded writes, cancelling a purge that had removed a message always gave Junk its count back. The run was not repeated on a cluster.
