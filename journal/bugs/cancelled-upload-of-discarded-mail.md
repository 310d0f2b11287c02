# Cancelling an upload lost the discarded email that it duplicated

`UndoPropertyTest` failed at seed 56 after an unrelated change had shifted its random choices. A filter discarded an email, and a client
uploaded the same bytes. A repair restored the email, and rule 11 dropped it beside the upload. A later undo cancelled the upload, and the
mailbox ended with neither.

The replay looks for an upload's relatives among the uploaded, the removed and the live emails. This email was none of those: no verb and no
cutover had ever named it. It was not affected either, since both plans had the first repair.

Deliveries without a folder are now candidates too. Only those before a cutover are kept, because any other is either discarded in both plans or
affected. So a first undo pays nothing.

The first guess was the change that had shifted the seed, concurrent undos. Printing the replayed families showed the upload alone.
