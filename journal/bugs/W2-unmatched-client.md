# A mistyped `--cancel-client` committed an empty undo

**Found by** the developers' review, and shown on the real system by an independent tester (a model) in the area operator: exit
status 0, `committed`, and the intruder's deletions stayed.

**Cause.** Nothing checked that the address occurs in the history.

**Fix.** The replay's totals list each cancelled client that sent a cancelled verb (`UndoTotals.matched_clients`, only under rules
version 3). The coordinator's leader logs the others with the step's result (`StepResult.unmatched_clients`). The undo then aborts, or
returns to `rewound` if it runs in steps. Each address is checked, because one wrong address of two still gives changes. A skipped
mailbox may hold a client's only verbs, so a skip disables the check.

**Cost.** An undo that names a client without a write is refused. The fault tests' intruder now repeats its writes until one is
acknowledged, and a console test no longer cancels an unused address.

**Test.** `UndoCommandsIT.clientWithoutAWriteIsRefusedAndCanBeCorrected`. `cancel_client_accepts_unknown_address.py` now exits 0.
The Java tests failed without the fix.
