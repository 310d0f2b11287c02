# Two UIDs of one message in different requests (model-1, proof-1)

**Problem.** A log entry holds 1,000 ranges, so the shard could not see that a later range named the same message. A COPY
of 1,200 ranges made 700 copies of 600 emails.

**Fix, from feature level 4.** Before such a write, the front-end reads where its retired UIDs lead. Each request then
lists the at most 500 UIDs that supersede its own. This costs one read per 4,096 ranges or retired UIDs.

| Rejected on paper | Why |
| --- | --- |
| Sending all ranges with each page | Quadratic log volume |
| Removing the duplicates at the front-end | `MODIFIED` must list both UIDs, and the shard's rule would exist twice. |
| `NO [LIMIT]` | It refuses a valid command. It remains for COPY and MOVE below level 4. |
