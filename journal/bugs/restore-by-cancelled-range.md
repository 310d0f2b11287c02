# Restoring expunged mail by a time range removed sent mail

A draft of the guide filtered `mailbox history` with `grep -E 'DeleteFolder|Expunge|Deleted'`, and cancelled the client from the
first row's time to the last. That cancels every write between them, and the filter hides those.

| The client's commands | Result on a local cluster |
| --- | --- |
| `DELETE` of a subfolder and its parent, or `STORE \Deleted` and `EXPUNGE` | Exact, with flags |
| `STORE \Deleted`, `APPEND Sent`, `MOVE`, `EXPUNGE` | **The sent message is removed**, and the move is undone. |
| The same, cancelling only the `Expunge` row | The message returns with `\Deleted`; nothing else changes. |
| `UNSUBSCRIBE` before or after the deletions | The folders return unsubscribed. |
| `MOVE` or `RENAME` into Trash, and then the deletion | The mail returns to Trash. |
| A move to Trash by `COPY`, and then the deletion | The mail returns to INBOX and to Trash. |

The guide therefore cancels single or consecutive rows, and has the operator check the preview for removals.
