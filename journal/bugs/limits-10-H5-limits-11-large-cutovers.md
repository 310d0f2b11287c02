# limits-10, H5, limits-11: large cutovers ended nodes or could not commit

**Found by** an independent tester (a model), area limits. The developers had noted H5 as unverified.

**How it showed.** An undo removed 8,192 messages with 64 KiB of keywords each. Afterwards one trace ended a node, and a
later undo ended two, again after each restart (limits-10, H5). Another undo gave 32 messages 1,280 keywords each; it passed
its replay and then failed for good in the commit, on a command of 12 MB (limits-11).

**Cause.** Every read of a staged Cutover's history record joined and parsed its whole diff, outside any budget, even on the
apply thread. A page of 32 changes is one row, which no part can split.

**Fix.**
- Readers that need no diff read an outline of the record. Traces, histories and purges visit the changes and layout events
  one at a time. A trace describes about 2,000 characters of one email's changes and counts the rest.
- A replay and `undo inspect` need the whole record. It is parsed field by field while a reservation grows, so a record
  that is too large fails its mailbox alone. The reservation is apart from the replay's lease, because the record is
  needed only for a moment, and charging the lease would halve the largest undo that can be reverted.
- A page above 2 MiB restarts the stage with a quarter of the changes per page. A single change above 2 MiB fails the
  mailbox in the replay, which leaves a margin of over 5 MiB for writes before the commit.

**The same mistake elsewhere**, fixed here. A replay did not count keywords: the first undo above held 535 MB (calculated)
under a lease of 4 MB. Equal sets are now shared and all are counted. The window's folder changes were also listed whole
before any lease, so a user's RENAMEs could end the nodes at the next undo. The new test also found that a
cutover of up to 2,048 changes counted its rows, but not its diff, against the size of one part: removing 1,024 messages
with 64 KiB of keywords built a command of 66 MB.

**Cost.** An undo that rewinds across a cutover that does not fit 30% of the heap cannot repair that mailbox; it needs a
later rewind point or a larger heap.

**Test.** Five cases of `CappedHeapTest`, under a heap of 96 MiB.
All five failed with the meter, the page limit and the keyword count disabled. The scripts of limits-10 (also with `--trace`)
and limits-11 were run again and pass.
