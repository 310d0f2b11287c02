# audit-7: after two repairs, a write reaches the other copy of a refused forward (open)

**Found by** an independent tester (a model). A refused forward goes to INBOX. One undo adds a copy in Archive, which the user moves to Sent, and a second also adds one in Drafts. The result is INBOX, Sent and Archive
instead of INBOX, Sent and Drafts. Nothing is lost.

**Cause, as read.** `Fallbacks.releaseId` gives the copy that had ordinal 0 the lowest free ordinal, which depends on the number of targets.

**No fix has been tried.** The delivery could reserve the recorded `message_ordinal`. Script: `history/recheck_second_repair_confuses_copies_of_refused_forward`.
