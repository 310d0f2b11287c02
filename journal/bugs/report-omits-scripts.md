# A mailbox's report omitted scripts and outgoing mail

**Problem.** After the cancellation of a hijacker's forward, the user's notice named the script and the forward's recipient, and
`undo report --mailbox` named neither. If only scripts changed, it and the console said that the undo changes nothing. The console's
preview also had no count of late forwards, and did not show a repair's user filter.

**Cause.** `changes.json` gained `scripts` and `outgoing`, and the tests read them with `--json`. Both text forms still decided by
`changes` and `folders`.

**Fix.** Both list all four members, and "changes nothing" needs all four to be empty. `CommandLineTest` and `ConsoleFeedbackIT` check the text.

**A wrong guess.** The first console test gave `--user-filter` to a mailbox without a verb since the rewind point, and saw no script change.
Such a mailbox is outside every undo. The guide now says so, and names `sieve put`.
