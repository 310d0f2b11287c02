# A restore competed with a mail program's junk filter

A mailbox had lost 8,000 messages. While `mailbox restore` ran, a connected client moved every tenth new message to Junk, as
Thunderbird's filter does. After 18 s Junk had 12,000 messages of 800 emails, and the restore was still running.

Each page selected what was missing, and an email whose only message is in Junk or has `\Deleted` counts as missing. The selection
omitted emails with a removal since the restore began, but a move or a flag is no removal. A first attempt to show this, with 3,000
messages and a slower client, passed: the restore had ended before the client's first move.

The selection now also omits the families that this operation's own `Restore` verbs name. So a restore adds each email at most
once, whatever clients do, and its end no longer depends on the mailbox's state. Listing moves and flag changes as further kinds of
removal was rejected, because it would give no such guarantee. `RestoreCommandsTest` covers it.
