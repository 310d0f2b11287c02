# Speed work that was not applied

`undo-speed-after-0.2.0.patch` applies to 05d51b9 (release 0.2.0). CI refused that change because `FaultSuiteIT` failed
(bug-H1-L2-unread-mail-counts-as-opened.md), and work then turned to correctness only. The patch is the whole change, since its bug
fixes cannot be separated from its speed work file by file. It alters format 2 in place, so it cannot ship as it is.

## Measurements

40 nodes, 502 million verbs in 2 million mailboxes, 200-byte bodies, cold caches, peak traffic, first undos, one run each. No mailbox was
wrong. Release 0.2.0 takes 19 to 21 s.

| Run | Undo, s | Client p99, ms (before the undo) |
| --- | --- | --- |
| Plain, two runs | 12.0; 13.2 | 130 (78); 94 (46) |
| TLS | 14.1 | 182 (123) |
| A node killed | 13.2 | 99 (55) |
| Rewritten script | 19.8 | 120 (79) |

It has costs: a looser pacer trades latency for time, and its command scheduler raised a light user's p99 under 1 MB deliveries from about
170 ms to between 228 and 1,335 ms. In its fault check, 8 of 10 campaigns on one machine failed P6 or `SERVICE_RESUMES`. The patch's own
journal files have the methods.

## Bug fixes in it

| Bug | Where the patch describes its fix |
| --- | --- |
| H13, a native leak | journal/design/native-memory.md |
| W1 | journal/old-verdicts.md |
| W2 | journal/unmatched-options.md |
| W3 | journal/unlabelled-text.md |
| W4, W5 | journal/design/cluster-time.md |
| H6, H8, H15, limits-5 | journal/design/review.md, "Fixed later" |
| history-1, history-4, replication-5 | Its changelog and tests |

Each of these is fixed again with its own test and `bug-*` file, or is in the README's known issues.
