# Incident detection

**Problem.** The only alert tested for a falling INBOX share. A fault that swaps invoices for spam keeps that share level.

## Where the counts come from

| Option | Why not |
| --- | --- |
| Prometheus labels per domain | Their number has no bound, and neither the console nor the command line could read them. |
| Scanning the history on demand | 500 million verbs per six hours, for an alert that runs each minute. |
| Counters in the leader's memory | The previous day is lost at each failover. |
| **A row per 10 s and domain** | One more row and one account read per delivery. |

The rows hold no symbols, only up to four email ids. A query parses those headers, so the state machine has no parser that must stay
exact for ever, and erasure needs no new rule.

## The statistics

A G test compares the hour before each bucket with every window of up to an hour after it. `IncidentTest` failed in turn for these:

1. One email to 2,000 recipients looked like a fault. Each row has a 64-bit mask of Message-IDs or mailboxes that bounds its count. Applied
   only to the merged buckets, it did nothing, since their masks are full. It now applies to each shard's row too.
2. What remains of a burst still fills one bucket. A step without a known cause must survive the removal of the most extreme bucket on each side.
3. A burst's step consumed the real fault that followed as its "end". An end must now return to the earlier level.
4. Hourly buckets made the morning's rise look sudden. They are 15 minutes at most.
5. At 5,000 emails a minute, the morning and one user who sorted a folder tripled the corrections in 19 of 400 days. They must now rise fourfold.
6. Requiring the full 2.5-fold difference from the previous day missed a doubled Junk share in one of ten seeds, since that day has its own drift.

The thresholds were tuned on seeds 0 to 99 and 1,000 to 1,399 of one simulation, and the manual's figures use 2,000 to 2,399. No real host's traffic was available.
