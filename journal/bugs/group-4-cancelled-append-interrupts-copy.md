# An undo that cancels an APPEND left a running COPY partial (group-4)

**Found by** an independent tester (a model), area copy groups and paged `COPY`.

**How it showed.** `--cancel-client` removed an appended message during a `COPY` of 131,074 messages, which ended with `BYE` after 131,000.

**Cause.** The [fix of wire-1](wire-1-cutover-interrupts-copy.md) replaced a removed message only by one of the same delivery without `\Deleted`,
and refused the page otherwise. A cancelled `APPEND` has none, and neither has a cancelled `COPY`.

**Fix,** from feature level 3. No later page of a `COPY` is refused for a removed message:

| The email has | The page |
| --- | --- |
| No message | Leaves it out, as after an expunge. The client has nothing of it to delete, and a revert restores it |
| Another message | Copies that one, and removes `\Deleted` from the copy with a second verb |

**Rejected.** Leaving out every removed message: a client that relies on its copy could delete the email's other message.

**Cost.** If an email has several copies and no delivered message, the page scans the mailbox once, because no index leads from an email
to its messages. That was not timed. It takes a cutover during the `COPY`; after one, the command is refused before its first page.

**Limit,** by reading the code. A removed copy's email is read from the history. A copy older than the history cannot have been cancelled, so
it is left out like an expunged message.

**Tests.** `PagedWriteTest.copyThatHasBegunCompletesIfACutoverRemovesAnEmail` and the cases `ReturnFoldersTest.laterPageOfACopy*` failed without the fix.
One of those had required the refusal for a replacement with `\Deleted`; it now requires that the copy survives an expunge.
`undo/cancelled_append_interrupts_paged_copy` and `imap/cutover_interrupts_paged_copy` pass.
