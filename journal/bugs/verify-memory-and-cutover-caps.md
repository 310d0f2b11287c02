# verify-memory and cutover-caps: limits of very large mailboxes (open)

Both were found by a model that read the project's records. Neither loses mail: the command exits with 1 and names the mailbox.

## verify-memory

- **Symptom:** `undo verify` cannot replay a mailbox in which one email has 524,288 messages, on a heap of 256 MiB, although its undo succeeded.
- **Cause:** a verification replays every family, and holds each whole. The undo replays only the affected ones.
- **Attempt, kept:** a verification now has the commit's memory limit instead of half of it. `limits/large_mailbox_fails_verification.py` still fails: that family needs about 230 MB at 450 bytes per message, and the limit is 76 MiB.
- **Rejected without a trial:** batches by message count cannot divide one family. Omitting the families that the repair does not affect would trust the selection that the verification exists to check.
- **Not tried:** a family that spills to disk.

## cutover-caps

- **Symptom:** a cutover with over 10,000 outbox changes, or a notice above 1.5 GB, fails its mailbox.
- **Partly fixed:** such a mailbox no longer blocks the commit. It is [skipped](H4-large-mailbox-aborts-undo.md), its history is held, and several undos with `--until` repair it. No cutover of either size was run.
- **Not tried:** staging the outbox's rows in several parts, and several notices per undo.
