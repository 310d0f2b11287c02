# Refusals of a filter and of add-node were not stored under their key (adopt-5)

**Found by** a model that read the admin API.

**How it showed.** `POST /filters` with `regex` got a 409 during an upgrade, and succeeded with the same `Idempotency-Key` after it.

**Cause.** `checkFilterAvailable` and the checks of `add-node` answered without the coordinator.

**Fix.** They log the refusal, as the checks of mailboxes do. Feature level 1 has no such command, and a forced recovery may have no coordinator.

**Tests.** `AdminServerTest.refusedAdditionOfANodeKeepsItsAnswerUnderItsKey`
failed without the fix. So did the repeat of the filter, in a test of its own that took 41 s. That check is now part of
`UpgradeIT.rollingUpgradeRefusesNoMailAndEndsWithTheLastFrontend`.
