# restart-3: an incident's command omits a weaker fault next to a stronger one

**Found by** an independent tester (a model), before the release. After a partial correction, the command ends at that version. After a weaker first fault, it begins at the stronger one.
It exits with 0, and the weaker version's mail stays discarded, although that fault alone is reported.

**Cause.** `ShareDetector.findEndIndex` takes the largest fall, and ordinary buckets dilute the rest of the fault. The search for hidden faults lacks one of its buckets, so a short one stays below the threshold.

**Fix.** The range grows over each adjacent version whose share differs from that before the fault.

**Tests.** `IncidentTest.repairIncludesAnAdjacentWeakerVersion`; `history/restart_incident_ends_at_partial_correction`.
