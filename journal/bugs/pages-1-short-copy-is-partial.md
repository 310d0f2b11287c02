# A COPY of at most 500 messages stayed partial after a short outage (pages-1)

**Found by** a developer (a model) who compared the manual with the product.

**How it showed.** 100 messages had 256 keywords of 254 bytes each. All storage nodes were paused for 4 s, 12 to 25 ms after `COPY 1:*`. In 4 of 5 runs the session
got `BYE`, and the destination had 16 messages.

**Cause.** `ShardClient.isPaged` gave a first page the long timeout only above 500 messages, but a page also ends at 1 MiB of keywords.

**Fix.** The bound is now the smallest page, 15 messages. **Cost:** a `COPY` of 16 or more messages whose outcome is unknown waits up to 50 s.

**Test.** `ShardClientTest.pagesOfACopyOutlastTheTimeoutOfOtherWrites` failed without the fix. Four reruns of the first case gave `OK` with 100 copies three times,
and `BYE` with none once. It has no script, because it depends on a window of milliseconds.

**A lead from the same reading, not reproduced.** A failed command's exception goes to the node's log, and its message could quote mail, contrary to docs/guide/monitoring.md.
