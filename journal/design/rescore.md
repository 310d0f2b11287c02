# Rescoring and shared scans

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

| Question | Choice | Rejected |
| --- | --- | --- |
| Recording | Each symbol's total multiplier and options, from a named result | Setting a probe weight for each insertion: it changes the live configuration |
| Scoring | 128 named results in one request; `MILTER_HEADERS` runs on a proxy task for each | One task for each email: 0.34 to 0.59 ms, too slow for a factor of 20 |
| The sample | Each shard scans the first 4 and every 1,000th email for each pair of old and new action, and refuses if the action or a verdict differs | Equal scores: Bayes and blocklists drift |
| One scan in the cluster | A shard claims the record's hash at a node that the hash selects. The others read the winner's logged answer, or scan if it is unreachable | Caching answers at that node: about 1 KB each. Claiming only mail with several recipients: aliases expand after the milter |
| Concurrency | Raise the limit while the median latency stays near its minimum | |

## Result

One run as above, in this order on one cluster, so only the first has cold JVMs. The steps were not measured separately.

| Fault | Deliveries | Scans | Undo, s | rspamd CPU, s | Storage CPU, s | Wrong verdicts |
| --- | --- | --- | --- | --- | --- | --- |
| weight | 11,464 | 288 | 7.6 | 3.5 | 26.7 | 0 |
| rule | 11,283 | 7,000 | 11.2 | 32.5 | 38.0 | 0 |
| composite | 11,142 | 288 | 3.2 | 3.4 | 9.6 | 0 |
| threshold | 11,569 | 288 | 3.5 | 3.6 | 9.3 | 0 |

The targets of a factor of 20, and of a fifth of the storage CPU time, are missed at this size. Most of a cold rescore's cost is fixed:
3,335 deliveries took 6.4 s and 21.8 s of storage CPU. During the rule's rescan, the JIT compiler took 44% of a node's CPU time, and the
virtual threads, which run the HTTP exchanges, 28%. Not tried: warming up this code, a leaner HTTP client, and scanning a shard's sample concurrently.

## Profile at 16,000 emails

26,920 deliveries, from `undo repair` to the end of the replay, without the commit. One run each, in this order after a restart. The machine's
load average was 83 to 92 on 32 cores, so only the CPU times mean anything. Release 0.3.0 was not run at this size.

| Run | Scans | rspamd CPU, s | Storage CPU, s |
| --- | --- | --- | --- |
| Rescore, cold JVMs | 289 | 7.6 | 45.5 |
| Rescore, second | 289 | 6.6 | 21.3 |
| Rescore, third, profiled | 409 | 6.8 | 17.0 |
| Rescan | 16,000 | 74.8 | 59.5 |
| Rescan, profiled | 16,000 | 79.1 | 59.8 |

Each email is scanned once. A rescore takes an eleventh of rspamd's CPU time, but the storage nodes limit it, and over half of their cost
in the first run disappears once the JVMs are warm. The shares of one node's CPU time:

| Rescore | Share | Rescan | Share |
| --- | --- | --- | --- |
| JIT compiler | 19% | Virtual threads | 25% |
| `PendingEmail.readGroup` | 18% | Of those, `RspamdClient.postRequest` | 12% |
| Replay | 12% | RPC threads | 12% |
| RocksDB point reads, in several of these | 10% | JIT compiler | 11% |
| `SmtpClient.parse`, whose result recorded mail never uses | 6% | Reading bodies | 8% |

The profile is flat, so no single change reaches either target. Not tried: parsing the client lazily, reading a batch in mailbox order,
and reusing connections to rspamd.

## Users' scripts

At first every email of a mailbox that had ever had a script was scanned. Now that happens only if a retained script contains `discard`,
`reject` or `redirect`. Running the scripts on the new fields would spare more scans, but only the replay knows which script decides an email.

## Revised repairs

A revision keeps the rescan's id, and so its answers, if it selects the same deliveries and changes something else. An unchanged repair
scans anew, because that is how an operator reports another correction of rspamd. An operator who changes both the filter and rspamd gets
the earlier answers; the command's output says so. A digest of rspamd's configuration would detect some such changes, but not those of maps.
