# Restore, and cancellable imports

Getting a deleted folder back needed `--cancel-client`, which also removed the sent mail of everyone behind a webmail's address. No
undo could remove an import into the wrong mailbox, because its verbs had no origin.

## What a restore selects

| Option | Result |
| --- | --- |
| Every removed message | A move by `COPY` is a removal, so every moved email would return to its old folder. |
| Only emails without any message | One row lookup, but a source that still lingers with `\Deleted` would hide the loss of the real message. |
| Every removal of a family without a kept message, newest first, checked when it applies | No state between pages, but reverses the UID order, and returns an email to both INBOX and Trash. |
| **The last matching removal of each family without a kept message or one in the destination** | Chosen. The second condition makes a restore into Trash idempotent; the model had lacked it. |

The cost: of an email that was filed into two folders, a restore returns one message. Nothing in the history tells a deliberate
copy from the first half of a move. The undo still restores both.

## Who drives it

The last removal needs the mailbox's whole history. Paging it to the admin node would need a second request for digests, and the restore
would end with that node. So the shard's leader selects in one pass, and the coordinator repeats the request until the selection is
empty. A failover needs no cursor: the next leader selects what is still missing. Two guards make stale commands safe: each message is checked
again when it applies, and a command has no effect after a cutover that its selection did not see.

## Imports

The command line drives an import, so the coordinator cannot know its end, and lists it as finished once the shard has its id.
Writes after the cancelling undo's cutover would stay, so a repair that names the id makes the shard refuse them. Refusing after any
cutover was simpler, but an unrelated undo would have broken a migration.

Revocation is state of one family's timeline, set when replay passes the cancelled `Append`. A set per mailbox would have depended on
every shortcut visiting that record.

The notice had listed the subject and sender of each removed message, which would have left another user's mail readable in it.

## Helpdesk tokens

The roles were a chain, in which each included the last. A helpdesk may write, but must not read filters or other domains, so it has
an allow list in `AdminServer`, and a new route is refused by default. A first design omitted only `Purge` verbs; the user's
earlier removal of another message of the same email would have brought a purged email back. An empty `role:` or `domains:` is refused, because
its default grants more.

## Figures

One run on three storage nodes that shared eight cores with other work (machine load about 100), with a deleted folder of 50,000 emails
of 74 bytes. They are wall times through the command line, which alone took 1.7 s there. A restore reads a body only if two emails share a Message-ID.

| Step | Time |
| --- | --- |
| `DELETE` through IMAP | 2.2 s |
| `mailbox deleted` | 3.3 s |
| `mailbox restore` | 8.2 s |
| The same again, which adds nothing | 2.9 s |
| `mailbox restore`, with SIGKILL for the shard's leader once the first 500 messages were back | 10.5 s, with the same 50,000 `EMAILID`s in the same order |
| Its cancellation, and the revert of that | 13.2 s and 11.0 s |
