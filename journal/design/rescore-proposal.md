# Rescoring and shared scans: a proposal

Nothing below is built, except the last section.

## Baseline

Release 0.3.0 with `bench/scanner/run weight rule --emails 7000`. One run on a loaded machine, with 4 cores each for rspamd and the cluster.

| Fault | Deliveries | Scans | Undo, s | rspamd CPU, s | Storage CPU, s |
| --- | --- | --- | --- | --- | --- |
| Weight, cold JVMs | 11,322 | 8,952 | 22.2 | 40.0 | 79.0 |
| Rule | 11,571 | 10,897 | 18.4 | 47.8 | 60.4 |

## What a probe of rspamd 3.4 showed

- A named result (`add_named_result`, `insert_result_named`) gets its own group limits, composites and action. `get_symbols_all`,
  `get_metric_score` and `get_metric_action` take its name. So one request can score many emails.
- A symbol of weight -1e6 in a limited group, inserted only into a named result, lifts the limit there: a weight of 6 stayed 6 under
  `max_score = 2`. So recording need not change live weights. A zero weight still hides the multiplier.
- `get_symbol_callback('MILTER_HEADERS')` returns the function that writes the fields.
- `get_symbol_flags` does not identify composites, so it cannot select the checks to disable.

## Design

| Question | Proposal | Rejected |
| --- | --- | --- |
| Recording | Each symbol's total multiplier and options, from a named result | Setting a probe weight for each insertion: it changes the live configuration |
| Scoring | 128 named results in one request; `MILTER_HEADERS` runs on a proxy task for each | One task for each email: 0.34 to 0.59 ms, too slow for a factor of 20 |
| The sample | Each shard scans the first 4 and every 1,000th email for each pair of old and new action, and refuses if the action or a verdict differs | Equal scores: Bayes and blocklists drift |
| One scan in the cluster | A shard claims the record's hash at a node that the hash selects. The others read the winner's logged answer, or scan if it is unreachable | Caching answers at that node: about 1 KB each. Claiming only mail with several recipients: aliases expand after the milter |
| Concurrency | Raise the limit while the median latency stays near its minimum | |

## Revised repairs

A revision keeps the rescan's id, and so its answers, if it selects the same deliveries and changes something else. An unchanged repair
scans anew, because that is how an operator reports another correction of rspamd. An operator who changes both the filter and rspamd gets
the earlier answers; the command's output says so. A digest of rspamd's configuration would detect some such changes, but not those of maps.
