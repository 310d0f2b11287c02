# rules-1 to rules-5: gaps and regressions in the first fixes of rules version 3

Found by an independent tester (a model), area `rules`, who read those fixes and tried them on the real system.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| rules-1 (regression) | After an undo, `filter test` took 12 of 18 distinct emails for their own duplicates. | A correction row precedes the delivery that tracked its id. | The row records its undo, and counts only for deliveries after that undo's cutover. |
| rules-2 (regression, loss) | A revert removed a restored email, and left discarded the duplicate that had arrived since. | Outside all ranges, only a folder test made a filter run again. | It also runs again if a `duplicate` test held live only because of a correction. |
| rules-3 (loss) | A version 3 repair that began inside a version 2 repair's range removed restored mail. | It read the live ids, which that repair had abandoned. | Version 2 runs also feed `RepairedIds`, up to their own cutover. |
| rules-4 (loss) | core-1 remained if release 0.2.0 had run a second undo. | Only the last version 2 `Cutover` marked fallbacks. | Every one does, and only version 3 verbs reinstate them. |
| rules-5 (regression) | Any cutover between a delivery and its move made a `:copy` repair file it twice. | A `Cutover` ended all spare marks. | It ends only those of messages that the live mailbox has. |

## Rejected

- For rules-2, running the filter again for every `duplicate` result that differs. An undo with `--until` and a filter without that test would
  then restore the duplicates after its range. Instead, a duplicate after the range also returns if the repair discards its original.
  Without that, both were gone: `bounded_undo_loses_both_duplicates.py` exited with 1 and now exits with 0, and
  `MailboxTestsReplayTest.duplicateAfterTheRangeReturnsOnlyIfItsOriginalIsDiscarded` failed. This is a change outside the repair's range.
- For rules-3, keeping the version 2 ids beyond their cutover. The live mailbox never had them, so a replay that starts after that cutover
  would disagree with one that starts before it.

## Tests

`MailboxTestsReplayTest` (rules-1 to -3) and `RuleDetailsTest` (rules-4, -5) have one case each, and all five failed without the fixes. The case for
rules-2 existed, and had asserted the loss; it now requires the duplicate's return. The reference model has rules-2, -4 and -5. The five scripts exit
with 0.
