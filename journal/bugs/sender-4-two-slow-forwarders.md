# sender-4: two slow scripts without a copy never accept an email during an undo (open)

**Found by** an independent tester (a model). Two recipients' scripts take over 2 s and only forward. Once their runs are out of step, no retry gets 250 while an undo is open. Nothing is lost.

**Cause.** `EmailIntake.runAttempt` removes a result without targets when it logs it, so each attempt uses up one mailbox's result and starts the other's run anew.

Open. `tests/bug-tests/history/sender_two_slow_forwarders_never_accept.py` shows it.
