# A paged COPY that meets a deleted folder or a full disk

An independent tester (a model) suggested these three cases without running them.

| Between two pages | Result | State |
| --- | --- | --- |
| The source folder is deleted | The next page was refused with `NO_SUCH_FOLDER`, so the `COPY` ended with `BYE` and never reported its copies | Fixed: it ends as if the remaining messages had been expunged, with `COPYUID` and, by sequence number, `* NO [EXPUNGEISSUED]` |
| The destination is deleted | `BYE`; the copies are gone with the folder, and the source is whole | Not a bug |
| The disks fall below `storage.disk_reserve` | `BYE` after 50 s, with 20,000 of 262,144 messages copied (one run, on a tmpfs) | Fixed with B3: a `COPY` is [now atomic](../design/atomic-copy.md), so one that stops copies nothing |

**Why a full disk left it partial.** Each page was a committed log entry of its own, and the first reserved quota but no disk space. Below the
reserve the shard refused the next page. The front-end retried it for 50 s and then sent `BYE`, because `NO` would claim that nothing was copied.

**Rejected,** without building it: letting later pages use the disk reserve. A `COPY` has no size limit, so one user could use up the half
that expunges and purges need to free space, and the `COPY` would still stop there.

**Tests.** `PagedWriteTest.copyReportsItsCopiesIfItsSourceFolderIsDeleted` failed without the fix.
`copyLeavesNoMessageIfItsDestinationIsDeleted` passed with and without it. Both were removed with the paged `COPY`.
`AtomicCopyTest.interruptedCopyLeavesNothingAndItsRetryCopiesOnce` refuses a later page; it uses no full disk.
