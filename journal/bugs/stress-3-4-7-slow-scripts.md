# stress-3, stress-4, stress-7, slow-filter: slow scripts delayed everyone, and their own mail for ever

- **Found by:** an independent tester (a model).
- **Symptom:** six emails for a user with a slow `:regex` failed other users' requests for up to 19 s (stress-3). Four `CHECKSCRIPT` commands stopped
  a front-end's IMAP sessions for 40 s (stress-4). An email whose script took over 2 s was never accepted (stress-7, slow-filter).
- **Cause:** scripts ran on the request pool and compiled on virtual threads. A late result was discarded. Folding a range's case counted nothing.
- **Fix:** `FilterScheduler` moves a run that exceeds an allowance of steps to [further pools](../design/filter-resources.md), one run per
  mailbox, and keeps its result for the retry. `ScriptChecker` compiles uploads on platform threads, and a compilation has a step limit.
- **Cost:** an escalated run repeats its first steps. A mailbox's large emails with `body` tests are filtered one at a time. A retry gets the
  verdict for the first attempt's `Received` field and time.
- **Tests:** `FilterSchedulerTest` and `ScriptCheckerTest`. The scripts `slow_user_script_stops_other_users`, `unmetered_script_blocks_storage_node`,
  `checkscript_stalls_imap_sessions` and `slow_user_script_defers_email_for_ever` pass.
