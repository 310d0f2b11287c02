# A restore never ended in a mailbox of over 200,000 messages

INBOX had 262,144 messages. A client deleted one more by `COPY` to Trash and `EXPUNGE`. `mailbox restore` then added that email
to INBOX 28 times in 20 s and was still running. Only a quota or a full disk would have stopped it.

A restore ends when a selection finds nothing missing. The selection used `FamilyFinder`, which was written for the apply
thread and stops after 200,000 rows. An email's row identifies one message that its delivery did not create. After the first
restore there were two, both beyond the limit, so every selection found neither. The bound was harmless for the finder's first
caller, where a miss causes one unneeded return.

The selection runs off the apply thread, so it now scans without a limit. That alone left the second check, in the log command,
with the same miss: a retried page or a concurrent restore would add a duplicate. The command therefore carries each email's
message count, and skips an email whose count has risen. Skipping whenever the bounded search is incomplete was rejected, because
such an email would be selected and skipped for ever. `RestoreCommandsTest` covers both.

Random histories could not find this: their mailboxes are small. It was found by asking which callers of a bounded search need an exact answer.
