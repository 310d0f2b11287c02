# verify-memory and cutover-caps: limits of very large mailboxes (open)

Both were found by a model that read the project's records. Neither loses mail: the command exits with 1 and names the mailbox.

## verify-memory

- **Symptom:** `undo verify` cannot replay a mailbox in which one email has 524,288 messages, on a heap of 256 MiB, although its undo succeeded.
- **Cause:** a verification replays every family, and holds each whole. The undo replays only the affected ones.
- **Attempt, kept:** a verification now has the commit's memory limit instead of half of it. `limits/large_mailbox_fails_verification.py` still fails: that family needs about 230 MB at 450 bytes per message, and the limit is 76 MiB.
- **Fixed for many families:** a batch had 32,768 families, whatever their size. It now ends at about that many messages, live or removed in the window, which costs one more read of
  the window. `CappedHeapTest` verifies 256 emails with 300 copies each on 96 MiB, and failed before. No test has removed copies. A batch cannot divide one family.
- **Failed attempt** ([`undo-limits.patch`](../patches/undo-limits.patch)): a verification builds no cutover, so it was charged 110 bytes per message. The script then passed, but a heap histogram showed
  244 MB of live objects in a heap of 268 MB. After the user had also moved those messages to Trash and expunged them, they reached 256 MB, and the node exited. So the estimate is right, and the limit
  protects the node.
- **Rejected without a trial:** omitting the families that the repair does not affect would trust the selection that the verification exists to check.
- **Not tried:** a family that spills to disk.

## cutover-caps

- **Symptom:** a cutover with over 10,000 outbox changes, or a notice above 1.5 GB, fails its mailbox.
- **Partly fixed:** such a mailbox no longer blocks the commit. It is [skipped](H4-large-mailbox-aborts-undo.md), its history is held, and several undos with `--until` repair it.
- **Script:** `history/many_late_forwards_fail_their_mailbox.py`, with 10,240 late forwards. No notice of 1.5 GB was produced.
- **Failed attempt** ([`undo-limits.patch`](../patches/undo-limits.patch)): without the limit on outbox changes, the script passes. But they are all in the cutover's last command, which a log entry bounds by 8 MiB.
  With 38,400 forwards to long addresses, that command had 11 MB. The mailbox then passed its replay and blocked the commit, instead of being skipped. So the attempt only moves the limit, and makes it worse.
- **Not tried:** staging the outbox's rows in several parts, and several notices per undo.
