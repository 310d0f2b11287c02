# H3: on an overloaded machine an undo phase exceeds 2 minutes (open)

**Found by** this project's fault tests, whose check of P7 allows a phase 2 minutes.

**Symptom.** `bug-tests/limits/overloaded_machine_slows_undo.py` puts three storage nodes on one processor, beside eight busy processes, and
undoes 65,536 changes in one mailbox. Without the busy processes that takes 17 s. With them it had not ended after 6 minutes.

**Cause.** The low priority of the workers was the suspect. But the logs show over 30 terms in those 6 minutes: starved leaders miss the
election timeout, or count as slow and hand over. A new leader starts a mailbox's replay and its stage again, so a mailbox that needs
longer than a leadership lasts makes no progress. Cutovers that have finished stay finished.

**Attempts**, one run each on a machine that other work loaded too. Both still failed the script.

| Change | State after 120 s |
| --- | --- |
| None | Replaying |
| Workers at normal priority, and a pacer that never throttles on one core | Replaying |
| `cluster.election_timeout` of 10 s | Committing |

**Why it stays.** No time limit can hold for every load, because the undo needs a fixed amount of processor time. Resuming one mailbox's
work under a new leader would need its replay state in the log, which is a new design. The undo stays open and resumes, as P7 promises, and
no mail is at risk.

## In the campaigns of 0.4.0

Seeds 22 and 4001 met it when three clusters and a build shared 8 cores. In seed 22 the slow-node detector marked whichever node led the busiest shard,
because that work made it an outlier. The shard changed its leader 13 times in 2 minutes. Not tried: keeping a leadership whose last move made its new node slow too.

## In 0.5.0

**Changes of leader no longer discard work** ([design](../design/undo-work-distribution.md)). The guess above was wrong: nothing has to be in
the log. The replica that has a replay keeps it, finishes it after it has lost the leadership, and goes on building its stage as a follower.
`WorkDistributionTest` shows it: without the fix, its steps never end under short leaderships. It costs an earlier leader's memory until the commit ends.

**The script still fails,** now for lack of processor time alone. Sampled for 20 s in its replay, on a shared machine, each node got 1.5 s of the
processor. The compilers, heartbeats and probes took nearly all of that, and the busiest undo worker 47 ms. The undo needs seconds. Even five
times that share, which normal priority would give, is too little for 2 minutes.

**That attempt was then run** ([`undo-limits.patch`](../patches/undo-limits.patch)), now that no work is discarded. With workers at normal priority, the undo was still replaying after 120 s. Other work gave the machine a
load near 200 during that one run.

No scheduling inside the nodes can pass the script for every `--busy-processes`: beside N such processes, three nodes get at most 3/(N+3) of the processor, and the undo's work is fixed.
