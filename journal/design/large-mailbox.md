# Cutting over a very large or very busy mailbox

## Problem

Clients of a mailbox with a million messages and 200,000 changes, and of two mailboxes that take a fifth of the traffic,
should see p99 ≤ 50 ms, p99.9 ≤ 500 ms and no write over 2 s. The leader's staging and the store's stage had each been
timed alone. The first run of both together verified correctly, and one write took 8.2 s.

## What each change gained

Three 8-core storage VMs, with the workload of docs/reference/performance.md. A cell is the range over the runs. The rows were
measured one after another on shared hosts, where the p99 before an undo varied from 15 to 30 ms. Each includes those above.

| Version | Runs | Large: slowest write, ms | Large: p99 | Hot: p99 | Others: p99 |
| --- | --- | --- | --- | --- | --- |
| First run | 1 | 8,167 | 166 | 635 | 95 |
| Sessions cross a stage by bitmaps | 1 | 207 | 82 | 101 | 57 |
| The held round's commands share a round trip | 3 | 183–262 | 100–137 | 115–399 | 54–80 |
| Ordinary cutovers paced by their latency | 5 | 111–281 | 58–80 | 55–145 | 43–49 |
| Subjects read once; less JIT inlining | 3 | 110–374 | 45–64 | 47–92 | 33–44 |

The first undo after a load is the slowest of its series. The second row has only a second undo, which flatters it.

- **The 8 s came after the cutover, not during it.** Publishing raised the MODSEQ so far that every open session scanned
  the folder: a million rows each, in 50 or more round trips. A session needs only the UIDs of new and removed messages,
  and the bitmaps have those. The folder row now keeps a `StageSummary`, and the response has `added` ranges.
- **Sharing the round trip showed no gain** beyond the noise. It stays because it bounds the hold at three round trips
  for up to eight dirty commands.
- **The rest of the p99 was not staging.** It came from the first two seconds of the commit, when all shards propose their
  ordinary cutovers at once.
- **Wrong guess: holds queue for the two urgent threads.** Of 58 holds logged in two undos, 12 took over 40 ms, and those
  waited at most 2 ms for a thread. The two longest, 107 and 159 ms, spent 54 and 66 ms preparing the cutover again. That
  includes reading a header for each subject that replay had not kept, so the replayer now keeps them. This change was
  measured only together with the JIT options.

## Not done

- The p99 of the large and hot mailboxes is still above 50 ms in four of six measurements. Young collections on the large
  mailbox's leader took up to 67 ms while its diff was in the heap. Compact change records would shorten them.
- Staging sends one command of 200 changes at a time, so 200,000 changes take about 15 to 25 s. Several in flight would
  be faster and would delay the shard's other clients.
- A stage that changes flags at both ends of a folder makes sessions read every row in between.
