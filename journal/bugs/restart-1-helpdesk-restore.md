# restart-1: `mailbox restore` refuses a helpdesk token

**Found by** an independent tester (a model), before the release. With a helpdesk token the command always exits with 1; the API and the console work.

**Cause.** Since 26bfeaf4e the command first reads the feature level from `GET /cluster`, which that token may not call. `HelpdeskIT` uses the token only on the API.

**Fix.** Such a token [reads the level from `GET /identity`](restore-leads-undo-helpdesk-and-restart.md).

**Tests.** `CommandLineTest.helpdeskRestoreWaitsForTheUpgrade` and `history/restart_helpdesk_cannot_run_restore`.
