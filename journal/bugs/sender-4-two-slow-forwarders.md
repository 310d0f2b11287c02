# sender-4: two slow scripts without a copy never accept an email during an undo

**Found by** an independent tester (a model). Two recipients' scripts take over 2 s and only forward. Once their runs are out of step, no retry gets 250 while an undo is open. Nothing is lost.

**Cause.** `EmailIntake.runAttempt` removes a result without targets when it logs it, so each attempt uses up one mailbox's result and starts the other's run anew.

**Fix.** Such a result stays, but serves only an attempt with the same digest of the filters' inputs, which unlike the fingerprint covers this system's trace fields. So does an anonymous email's.

**Limit.** It is still removed if the script has a date test and has discarded the email, or the email is anonymous: an email that is sent again on purpose must not be discarded as of an earlier time.

**Tests.** `UserFilterLimitTest.repeatOfAForwardedEmailGetsTheResultOfItsLongRun` and `history/sender_two_slow_forwarders_never_accept`.
