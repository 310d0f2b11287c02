# The full size and 120 nodes, for release 0.2.0

**Problem.** Five nodes at the full load per node had taken 11.9 s in one run (undo-pacer.md). The goal of 10 s is for 40.

**Result: missed.** Four first undos of 7b21a996 took 18.7 to 21.3 s; release 0.1.0 took 42 to 47 s. The
data was loaded by 1597d932, whose formats are the same. Two fixes to replica recovery followed these runs.

## Where the first run's time went

Core-seconds per node over the 18.7 s, from the threads' scheduler statistics. Eight cores offer about 150. The
sampler stopped early on two nodes, which are left out.

| | Range over 38 nodes |
| --- | --- |
| Undo workers | 33 to 49 |
| Idle | 24 to 46 |
| Waiting for the disk | 2 to 7 |
| Taken by other tenants | 0 to 25; above 10 on six nodes |

- On five nodes, the whole undo had cost 42 core-seconds. Here the workers alone cost that much.
- A node's replay segments need about 5.5 GB. The disks had room for 2.9 to 5.2 GB when the data was saved, and the saved
  copy's hard links then held more space. History without a segment replays at about half the speed. How much of the
  difference this explains is not known; a larger disk would tell.
- Every node idles for about a fifth of the time. The commit starts only when the slowest node has replayed, and six nodes lost
  time to other tenants.

## 120 nodes against 10

ac76cd39, separate 2-core VMs with `-Xmx3g` and 2 GiB of `storage.memory`. Each node had 300,000 verbs, 1,200 mailboxes, 40
IMAP commands/s and 10 deliveries/s. One first undo each, with the page cache dropped; every mailbox was verified.

| Storage nodes | Verbs | Seconds | p99 at the first load machine, ms |
| --- | --- | --- | --- |
| 10 | 3,018,781 | 4.96 | 53 |
| 120 | 36,229,637 | 6.08 | 61 |

The ratio of 1.23 meets the target of 1.3. At this small load per node, fixed costs are a large part of both times.

## One million histories

The first attempt stopped after about 52,000 histories in each of eight processes, with the memory budget exhausted. That looked like
a leak in the undo engine. It was the test's shard, which closed without running the engine's last task. With that task run, the
budget returns to zero, the test asserts so, and 1,000,000 histories passed on 7b21a996 (seeds 1 to 40,000).

The same seeds do not always reach the same histories: one run of the disabled rule `RULE_4_HANDLING_ENDS_RETURN_FOLDER` found no
difference in 10,000 histories, where two others had. The search now goes on to 150,000. The source of that variation was not found.

## The runs

Each row restored the loaded data, with `storage.log_size: 2GiB`.

| Run | Seconds | Delivery p99, ms | Read p99, ms | Write p99, ms | p99.9 of all, ms | Slowest write, ms |
| --- | --- | --- | --- | --- | --- | --- |
| An edited script | 18.7 | 106 (57) | 71 (36) | 63 (31) | 151 | 342 |
| The same with TLS on every port (`--tls`) | 21.3 | 117 (68) | 79 (46) | 69 (36) | 146 | 297 |
| The same without TLS, a node killed after 9 s | 20.1 | 84 (47) | 59 (30) | 51 (26) | 109 | 398 |
| `--repair rewritten` | 21.2 | 87 (60) | 60 (38) | 53 (33) | 103 | 214 |
