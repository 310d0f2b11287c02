# B8, core-4 and H14: what the retention budget drops, and what escapes it

**Found by** a model that read the project's records (B8, H14), and an independent tester (a model) in the area `core` (core-4).

## B8: one user's deletions took away everybody's undo

**Symptom.** A filter discarded an email. Another user of the shard then expunged more than the budget, and two minutes later no
undo could restore the email. `cluster status` said nothing.

**Cause.** The budget moves the whole shard's horizon, down to a window of one minute.

**Fix.** The leader plans no horizon past a filter change, a purge or a mailbox deletion of the last 24 hours
(`RetentionSchedule.findOperatorLimitMs`). Those are the mistakes that an operator rewinds to. `cluster status` warns while a shard is
over its budget, with the oldest rewind point. The logged command is unchanged, so replicas of earlier releases agree.

**Cost.** A shard can exceed its budget by a day's removals. If that fills a disk, mail is deferred.

**Not done.** A horizon per mailbox, which would drop only the heavy user's history, was designed and rejected: replays, verifications,
traces and replay segments all assume that every verb after the horizon exists. So history that follows no operator's change, such as
a client's own deletions or a scanner's mistakes, is still dropped as the budget requires, now with the warning.

**A failed attempt.** The minimum window (`MIN_WINDOW_MS`) was raised from a minute to a day for all history. With a budget of 4 MiB, a user with
a quota of 2 MiB then appended and expunged 1 MB 100 times. 100 s later the shard retained 102.7 MB, against 4.1 MB without the change. Any user
could fill the disks, and stop everybody's mail for a day. It was not kept.

No fix covers every case: if a mailbox removes more incompressible bytes within the window than the budget, they cannot all be restored.
A fix that spares the other mailboxes is possible in principle, as the horizon per mailbox above, and was not built.
`history/budget_drops_history_of_client_deletion.py` shows that case, and is expected to fail.

## core-4: a deleted mailbox did not count

**Symptom.** After `mailbox delete` of 20 MB under a budget of 4 MiB, the retained bytes stayed near zero.

**Cause.** The budget counted emails without a message, and a deleted mailbox keeps its messages. Counting them used to be unsafe,
because a large mistaken deletion would have been final after a minute.

**Fix.** With B8's limit it is safe. The leader adds the deleted mailboxes' sizes, measured once a minute.

## H14: an open undo holds history beyond the budget (reported, not bounded)

**Why it stays.** The script demands that the shard drop an expunge that followed an open undo's rewind point. The undo has to replay
that verb, or the user's action is lost. So the only ways to meet the budget are to abort the undo, or to refuse users' writes. An
abort releases the horizon, and so destroys the discarded mail that the operator opened the undo to restore (storage-1 was that bug).
A full disk already refuses new mail retryably, and a refusal at the budget would only start that outage earlier.

Keeping the verbs and dropping the expunged bodies does not help. Until the commit, the operator can add `--cancel-client`, which must restore
every byte that was expunged since the rewind point. If users expunge more incompressible bytes than the budget, no encoding holds them within
it. So three promises cannot all hold: the budget, the open undo's rewind point, and service to users. Two narrower cases could be bounded
and are not: mailboxes outside an undo's scope need B8's horizon per mailbox, and a failed verification holds history as documented, for its retry.

**What changed.** `cluster status` now warns as soon as an open undo or a failed verification holds history beyond the budget or the
window, and names the commands that release it. `history/open_undo_disables_retention_budget.py` still exits with 1.

## Tests

In `RetentionScheduleTest`: `fullBudgetKeepsAFilterChangeForADay`, `deletedMailboxCountsAgainstTheBudgetAndStaysForADay` and
`openUndoThatHoldsTheHorizonIsReported`. Each failed with its change disabled. The scripts `history/budget_shortens_undo_window` and
`history/deleted_mailbox_escapes_retention_budget` now exit with 0.
