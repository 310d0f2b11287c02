# limits-15, limits-5: trace responses and SMTP envelopes were outside the memory budget

**Found by** an independent tester (a model), area limits.

**How it showed.** Four traces of 10,000 deliveries with control characters in their fields, 181 MB of JSON each, ended a
storage node; a read-only token sufficed (limits-15). 556 open transactions with 1,000 long recipients each ended a
front-end (limits-5).

**Cause.** Neither reserved anything.

**Fix.** A trace reserves its keys, each batch before its calls, and then the batch's real size. Every JSON response
reserves its bytes beyond 64 KiB while it is written, and holds them until it has been sent. The refusal is 503, or 413 if
an idle node could not hold the response either. A transaction reserves its recipients beyond 16 KiB under its client's
address, so one client gets at most half of the free budget; a further recipient gets 452, which makes an MTA send the rest
later.

**Not done.** Other routes build their JSON tree before anything is reserved. Their page sizes bound it.

**Tests.** `ResponseTest`, and `ManyRecipientsTest.spentBudgetDefersFurtherRecipientsAndKeepsTheFirst`. Both use a small or
spent budget; the bugs' scripts run them under a capped heap.
Both failed with the reservations disabled. Both scripts were run again and pass.
