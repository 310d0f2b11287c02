# B6: a notice could omit records

- **Found by:** the developers, who documented three limits. Nobody produced such a notice.
- **Cause:** an email's size must fit 31 bits, so `changes.json` silently left out the pages beyond 1.5 GB, while the text said that it listed every change.
- **Fix:** such a mailbox now fails its cutover, and stays on its old timeline. The error tells the operator to skip it and repair it in several undos with `--until`.
- **Rejected:** several notices per undo. Their rows, ids and the `Cutover` verb all assume one, and the case takes millions of changes in one mailbox, or huge keyword lists.
- **Cost:** the failure comes in the commit and not in the preview, because only the cutover renders the pages' sizes.
- **Test:** `CutoverNoticeRowsTest` checks the size computation and the refusal, with page sizes as input. It calls a method that the fix introduced, so it was not run against
  the old code, and no cutover of that size was run.

The other two limits break no promise. That was established by reading the code.

| Limit | Why it is no bug |
| --- | --- |
| A follow-up notice of over 200 records is written after the write's reply. | The write logs the records and the pending task with itself, so the compensation is recorded before the reply and shown after any fault. |
| A change to mail that only a `ConfirmSeen` covered is not marked as a compensation. | The change is listed, and the verb's `\Seen` is replayed, so no action is reversed. The mark means that a client has named the message. |
