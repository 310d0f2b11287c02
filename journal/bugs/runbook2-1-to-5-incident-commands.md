# An incident's command left mail discarded (runbook2-1, -3, -4, -7, -8), and three smaller faults (-2, -5, -9)

**Found by** an independent tester (a model), before the release.

| Id | How it showed, and why | Fix |
| --- | --- | --- |
| runbook2-1 | `--until` had the time at which the coordinator accepted the correction. The shards activate it later, and their last discards stayed. | `--until filter:N` |
| runbook2-3 | A second fault within an hour removed the first incident: of overlapping steps in one direction, only the strongest was kept. | The search is repeated without the buckets of the faults found, for steps near them. |
| runbook2-4 | Of two faulty versions, the command rewound to the one nearest to the bucket's start. | It rewinds to the first version after the change's safe start. |
| runbook2-7 | For a faulty repair it rewound to the filter's activation, although the commit had applied it to earlier mail. | It rewinds to that undo's point. |
| runbook2-8 | A filter up to 30 minutes after a change counted as its cause, also the one that the operator set against it. | It must lie within the change's first bucket, and not be the last one before its end. |
| restart-3 | A short, weaker fault beside a strong one, such as a partial correction, stayed outside the range. | The range grows over each adjacent version whose own buckets have 1.5 times the earlier odds. It can so include a correct rule with that effect. |
| runbook2-9 | The console's draft kept the rescan or the range of the incident that was prepared before. | An incident or an event sets those fields. |
| runbook2-5 | A weight incident ended at any weight nearer to the earlier one, and only the last incident could end. | A return to an earlier range ends that change and all later ones. |
| runbook2-2 | The front-ends of a local cluster kept seeds that had all been removed. | A removal rewrites their seeds. |

**Cost.** The command can name a harmless version just before the fault, or up to 6 hours before it if only users' moves show it. A lowered weight that is still too high is a second incident.

**Tests.** `IncidentRoutesTest`; `IncidentTest`: `repeatedFaultLeavesNoMisfiledMailOutsideTheRepairs`, `repairBeginsAtTheFirstOfSeveralFaultyVersions`,
`repairIncludesAnAdjacentWeakerVersion`, `filterAgainstAFaultIsNotItsCause`, `weightIncidentEndsOnlyAtItsEarlierWeight`; `ClusterDirectoryTest`; `history/runbook2_*`.
