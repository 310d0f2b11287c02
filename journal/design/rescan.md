# Rescanning with rspamd

A wrong rspamd score sent good mail to Junk, and an undo found no change, because replay reads the stored header fields.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| When to scan | A phase before the shard's replay, which logs each answer | Inside the replay: a scan takes 10 ms and a verb 2 µs, so the workers would hold views and memory while they wait, and a commit that replays again could wait for the scanner |
| Finding an email's recipients | Group by a hash of the header and the body's size, then compare the bytes. A pass keeps 100,000 deliveries and narrows its hash range beyond that | Adjacent positions: an MTA's retries separate them |
| The MTA's `Received` field | Removed, because a milter never sees it. `RescanIT` requires the same symbols from both scans | |
| No greylisting, rate limits or training | `User-Agent: rspamc` | `Settings: {symbols_disabled}`: in rspamd 3.4's `settings.lua` it displaces the operator's rules of low priority, such as allow lists |
| The estimate | Time a logged sample | A cost per byte: network checks change the time by orders of magnitude |

With Redis, greylisting, a rate limit and Bayes autolearning on, two requests with a rescan's headers left Redis empty. An
ordinary request was soft-rejected and wrote 34 keys. Bayes needed the `learn_condition` of docs/guide/operations.md: the worker sets its
autolearn flag unconditionally, and `no_stat` concerns only counters.

## What failed

- The first system test restored 49 to 82 of 114 emails. Followers replayed for the leader as soon as their step id matched, before
  they had applied the last answers, and took the missing answers for unselected emails. A follower now declines until it has
  applied the end of the rescan, and a replay throws if it has not.
- A sample of 1%, two emails per shard, estimated 35 s and then 8 s for 15 s of work. With 5% and a moving mean the
  estimates were 13.3 to 14.6 s.

## Measurement

Six VMs of 4 cores: three storage nodes with `scanner.concurrency: 8`, a front-end with Postfix, rspamd 3.4 with three workers and
no network checks, and a load generator. About 400,000 deliveries in 3,000 mailboxes. The selected 4,000 went through Postfix and had
4 to 250 KB; the others were loaded over LMTP. Live traffic was 500 deliveries, 500 reads and 500 writes per second. The plain undo
is the revert that followed. The scanners' own time is their CPU time divided by three.

| Run | Undo, s | Scanners' own time, s | Plain undo, s | Scanners busy | p99 against before: delivery, read, write |
| --- | --- | --- | --- | --- | --- |
| First after a start | 18.5 | 13.5 | 1.4 | 82% | 1.32, 1.26, 1.29 |
| Second | 16.0 | 13.3 | 0.9 | 90% | 1.23, 1.06, 1.24 |
| Third | 15.1 | 12.8 | 0.9 | 90% | 1.09, 1.26, 1.18 |
| A node killed after 5 s | 16.5 | 13.4 | | 88% | 1.08, 1.53, 1.81 |

Every run moved exactly 4,000 messages, and `undo verify` passed after the last. The first run misses the targets: the selection
and the sample took 3.3 s on a cold JVM instead of 1.6 s, and the scanners are mostly idle meanwhile. In between they are 94% busy.

That cluster had been killed and restarted on a build with another development format, and three shards then reported different
rows on their replicas. To rule out the rescan, a new cluster of 94,000 deliveries ran on one build: two rescans, a kill of all storage
nodes, and two more. They took 18.0, 14.7, 19.9 and 16.6 s, and 1,385 compared ranges were equal.
