# The leader's log omitted audit entries (ops-5)

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** It had no `Audit:` line for an automatic commit or abort, or for the filter that a commit activates.

**Cause.** `Leadership` logged only an operator's command, from its response. These entries come from applying a command, often the coordinator's own.

**Fix.** The state machine logs each entry on the replica that proposed the command.

**Test.** `UndoCommandsIT.nodeLogListsAnAutomaticCommitAndItsFilter` failed without the fix. `operator/node_log_omits_audit_entries` passes.
