# A rescore gave other scores than a scan

**How it showed.** A site filter filed each email into a folder named after its score. 300 emails were rescored under 12 random sets of weights,
group limits and composites, and compared with real scans. Three rescores were refused although only those had changed, and one committed with 24 wrong
scores, because its sample missed them.

| Cause | Fix |
| --- | --- |
| rspamd evaluates composites again only if a postfilter has added a symbol to the *default* result. A rescore fills only named results, so a composite of a postfilter's symbol, such as `NEURAL_SPAM`, never fired. | Emails with such symbols go in a request of their own, in which the module adds a symbol to the default result. |
| The record merges a symbol's insertions. Under a group limit their order decides each symbol's share, and so the weight that a composite removes. | An email is scanned if a limit clips one of its symbols in the rescore. |

| Rejected | Why |
| --- | --- |
| Always force the second evaluation | A scan without a late symbol has none, and it can change the result. |
| Scan every email with a postfilter's symbol | With the neural module, that may be most mail. |
| Record each insertion | The score of a `one_shot` symbol does not reveal the multiplier of its later insertions. |

With the first fix alone, 2 of 24 rescores committed wrong scores. With both, none of 48 did, and one was refused.

**A third cause.** That refusal had a negative symbol that was inserted both before and after the positive one of its group, which fits a limit that clips only
in the scan's order. A rescore now inserts negative scores last, so a limit clips in it if any order would.

**Tests.** `RelayGuideIT.rescoreEvaluatesCompositesOfPostfilterSymbols`, `rescoreScansWhatAGroupLimitClips` and `rescoreScansWhatAGroupLimitClipsOnlyInTheOrderOfTheScan`.
