# B6: three limits of notices (not fixed)

The developers documented them. They were checked by reading the code; no test was run for them, and nothing was changed.

| Limit | Why it stays |
| --- | --- |
| `changes.json` omits records beyond 1.5 GB. | A notice is one email, whose size is bounded. That takes millions of changes in one mailbox. |
| A follow-up notice of over 200 records is written after the write's reply. | The write logs the pending task with itself, so the notice survives any fault. Building it on the apply thread would stall the shard. |
| A change to mail that only a `ConfirmSeen` covered is not marked as a compensation. | The change is still listed. No client has fetched or named that message, which is what the mark means. |
