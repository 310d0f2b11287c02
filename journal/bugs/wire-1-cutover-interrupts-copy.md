# A cutover left a large COPY partial (wire-1)

- **Found by:** an independent tester (a model), area clients.
- **Symptom:** an undo removed one surplus message of a running `COPY`, which ended with `BYE` after 131,000 of 131,082 messages.
- **Cause:** a page that names a message which a cutover has removed is refused, because the client may rely on its copy. That also applied to later pages.
- **Fix:** from feature level 3, a later page copies another message of the same delivery, with that one's flags.
- **Rejected:** leaving the message out. The client could then delete the email's only other message.
- **Limit:** the `COPY` still stopped if the delivery had no message without `\Deleted`; see [group-4](group-4-cancelled-append-interrupts-copy.md).
- **Tests:** `ReturnFoldersTest.laterPageOfACopyCopiesTheEmailOfARemovedSurplusMessage` failed without the fix. `imap/cutover_interrupts_paged_copy` exits with 0.
