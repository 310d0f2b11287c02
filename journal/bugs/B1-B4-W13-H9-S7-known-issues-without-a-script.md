# Known issues that have no script (B1, B4, W13, H9, S7)

| Issue | State |
| --- | --- |
| B1: a paged COPY of forwarded UIDs is refused halfway for quota | Unfounded. The reservation counts forwarded messages (`ImapCutoverIT.copyOfForwardedUidsIsRefusedWholeIfItExceedsTheQuota`), and an independent tester (a model) got `NO [OVERQUOTA]` with nothing copied for 600 present and 600 forwarded messages. |
| H9: folder views and connection buffers are outside the memory budget | [Fixed](protocols-3-4-H9-session-memory.md). |
