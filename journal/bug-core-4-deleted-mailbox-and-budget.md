# core-4: a deleted mailbox's mail does not count against the retention budget (not fixed)

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** after `mailbox delete` of 20 MB with a budget of 4 MiB, the retained bytes stayed near zero and the window did not shrink.
- **Cause:** the budget counts emails without a message, and a deleted mailbox keeps its messages.
- **Why it stays:** no fix was built. Counting that mail would let the mistaken deletion of a large domain shrink the window to one minute, and so
  destroy the mail before an operator can cancel the deletion. Not counting it takes no space beyond what the mailbox had before. The disk is
  affected only if new mailboxes take the deleted ones' place within the window.
- **Test:** `deleted_mailbox_escapes_retention_budget.py` still exits with 1.
