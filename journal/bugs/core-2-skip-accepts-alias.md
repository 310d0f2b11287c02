# core-2: `--skip` accepted an alias or an unknown address

- **Found by:** an independent tester (a model), area `core`.
- **Symptom:** `undo commit --skip ALIAS` listed the alias as skipped, and its mailbox was cut over and lost the discarded mail.
- **Cause:** `UndoRoutes.parsePhase` did not check the addresses, unlike the scope's.
- **Fix:** `undo replay` and `undo commit` refuse an address that is not a mailbox, and change nothing.
- **Cost:** one read per address, so a skip needs that mailbox's shard to answer.
- **Test:** `UndoCommandsIT.skipRefusesAnAliasAndAnUnknownAddress`, which failed without the fix. `skip_by_alias_cuts_mailbox_over.py` exits with 0.
