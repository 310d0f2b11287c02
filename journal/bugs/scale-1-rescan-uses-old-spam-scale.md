# scale-1: a rescanned score of 16 of 20 counted as 100%

**Cause.** A repair runs a delivery's recorded filter with the decoding version of that delivery, so that it reproduces the recorded
verdict. A rescan did the same, although its fields are new and there is no verdict to reproduce. Mail from before the upgrade therefore
got the scale that [spamtest-1](spamtest-1-asterisks-ignore-threshold.md) had corrected, and stayed in Junk.

| Option | Result |
| --- | --- |
| Always the undo's version | Rescans that 0.3.0 committed would get other verdicts for mail of 0.2.0, and fail `undo verify`. |
| The undo's version from rules version 4 | Filters without `spamtest` would decode mail of 0.2.0 differently, which has nothing to do with the scanner. |
| The same, but only for filters that may use `spamtest` | Chosen. Such a filter runs as it would with `--filter`. |

**Test.** `RescanTest.rescannedScoreHasTheSpamScaleOfItsUndo` rescued one of two emails without the fix.
