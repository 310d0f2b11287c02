# Memory and threads for filters

Since 0.4.0 every user can upload code. A verdict must still be a function of the script and the email alone, because an undo computes
it again on another node. So there are two kinds of bounds: fixed limits, which can change a verdict, and a node's resources, which can only delay it.

## One cache

| Option | Why not |
| --- | --- |
| A weighted Caffeine cache | It evicts a program that is still running, so the heap holds more than the cache knows. |
| Charge a program until the collector frees it | The end of a shortage would depend on a collection of the old generation. |
| Reserve every lease from the budget | Each delivery would take the budget's lock, and a site filter of 64 MiB would leave no room for a 50 MiB email on a 1 GiB heap. |
| **Chosen:** counted leases, an eighth of the heap, and the excess from the budget | A hit is one compare-and-set. A replay takes its leases once per mailbox, and per delivery compares a number. |

A site filter above the cache's size would be compiled for each delivery, so an operator's program stays for 5 s after its use.
Detectors and residuals are one growing entry per shard's repair; without memory they are omitted, which changes no verdict.

## Three pools

| Option | Why not |
| --- | --- |
| Every user's script on a separate pool | Two more thread switches for each delivery, and a few slow scripts would delay all fast ones. |
| Interrupt a run at its deadline | RE2/J cannot be interrupted, and the email would never be delivered. |
| Cache each `body` test's result, as the site filter does | Header patterns and variables can take the same 10 s. |
| **Chosen:** start on the request pool, and start again on the next pool beyond an allowance of steps | Steps are counted before a comparison, so a long one is never begun in the wrong pool. |

The cached result is the filters' whole part of the command. It needs no invalidation: the state machine already refuses a command whose
filter version, script position, folder tests or `duplicate` tests are outdated, and the leader then drops the result.
It outlives the email's storage, because an SMTP client repeats a transaction for all recipients.
A change of leader loses it, which costs the sender one more retry.

## Measurements

Both ran on four cores of a 32-core machine whose load average was about 70, so differences below a quarter are noise.

`StoredReplayBenchmark` on 300,000 verbs of `bench undo`, before the cache (15714573) and after the metering (190d2980), alternately. Each
figure is the third fastest of the last 6 of 16 rounds, in ns of CPU per verb. All had the same checksum, and allocations rose by 1 to 4 bytes per verb.

| Mode | Before | After |
| --- | --- | --- |
| `segments` | 932, 738, 577 | 762, 893, 654 |
| `plain` | 2,680, 2,108, 2,280 | 2,766, 2,398, 2,094 |

Eight users each received and fetched ten emails per second on one storage node, in phases of 15 s. In every other phase, 12 connections sent emails of
150 KB to a user whose `body :regex` rule takes seconds for each. The second quiet phase still had that user's backlog. No request of the eight failed.

| p99, ms | Quiet | Flood | Quiet | Flood |
| --- | --- | --- | --- | --- |
| Delivery | 19.7 | 25.1 | 30.5 | 38.0 |
| `FETCH` | 7.1 | 15.4 | 10.8 | 14.9 |
