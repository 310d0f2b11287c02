# How much of SOFAJRaft to use

The initial design keeps SOFAJRaft and replaces its log and transport. Reading the 1.4.1 source moved three more jobs
into the adapter. Measurements are from `RaftBenchmark` on a shared 32-core virtual machine.

## Departures

| Job | In the library | In the adapter |
| --- | --- | --- |
| Starting elections | A periodic timer checks the leader's age, so detection takes one to two timeouts plus jitter. Meeting 1.5 s forces a 500 ms timeout, and then the leader steps down after 450 ms without responses. There is no hook against campaigning. | The library's pre-votes are always refused and its timeout is 5 s. The adapter probes, tolerates 800 ms of silence, and acts at once on a closed port. |
| ReadIndex | Per group, through two more threads, to both followers. It ignores the old voters of a joint configuration. | One heartbeat per peer for all groups, on the I/O thread, to the fastest follower first. |
| Throttling transfers | A quota per cycle, with a fixed one-second retry | Chunks are spaced evenly |

At a load average near 10, 20 failovers took a median of 347 ms and at most 711 ms after SIGKILL, and 972 and 1,030 ms
after SIGSTOP. On starved cores, cold starts showed new leaders deposed before their first commit, so a replica now
withholds its pre-vote while an election that it joined is under way. The figures in `docs/design/replication.md` are from after
that change, on a saturated machine. Whether the load or the change caused their one slow trial is not known.

## Traps in the library

- A replicator's role is fixed at creation, and a peer cannot be voter and learner in one joint configuration. A learner
  therefore has peer index 1 and a voter index 0, which makes promotion one atomic change.
- `EPERM` means both "not logged" and "logged, then stepped down". Only the message text tells them apart.
- The send buffer is recycled when a call ends, also by timeout, so the transport serializes before it returns.
- A checkpoint older than the first log entry throws on the apply thread while start-up waits for that thread.
- Reading a term reads the whole entry, for every heartbeat, hence the cache of eight entries.
- It replaces the JVM's SIGUSR2 handler, which Flight Recorder needs, and its timer wheels tick every millisecond.
- `NodeOptions.setSnapshotUri` uses a Bolt class. Overriding the getter allows excluding Bolt and Hessian.

## CPU per entry

With 24 groups, 3,000 entries/s cost 1,500 µs each on idle cores and 950 µs on four cores, far above the 212 µs of the
initial design, which was a figure at 42,000/s. `perf` put 58% of the time in the kernel, and `finish_task_switch` alone
at 26%. A replication round passes through four library threads on the leader and two on each follower, so cost follows
rounds and not entries. The layer takes about three of four cores at any rate, and latency decides the batch size.

Five variants ran at the same time on four cores each, once, at a load average of up to 59:

| Variant | µs per entry at 3,000/s | 9,000/s | 20,000/s |
| --- | --- | --- | --- |
| First version | 952 | 333 | 158 |
| Log writers woken only by the sync that covers them | 940 | 324 | 158 |
| The same, and followers apply every 50 ms | 899 | 323 | 156 |
| The same, and two appends in flight instead of five | 1,061 | 337 | 149 |
| The same, and the slower follower served every 15 ms | 967 | 326 | 154 |

All differences are within the noise. The first two changes stayed because they only remove work; batching on followers
should matter more with a real store, which was not measured. The last two were dropped. Delaying the slower follower's
responses cannot batch much, because the library's smallest window is two appends.

Another wrong guess was that fewer groups would cut the cost. With 3 groups instead of 24, the median latency at 9,000/s
fell from 14 ms to 4 ms, but the cost hardly moved (`docs/design/replication.md`), since the rounds just got shorter. The remaining step is a consensus core that runs all
groups on one event loop, with one wake-up, one socket write per peer and one sync per cycle. It was not attempted;
`raft-round-cost.md` describes how most of those threads were bypassed later.

## Log segments

Zero-filling a segment beforehand spares each sync a journal commit and moves "disk full" to a harmless moment. The first
version filled a whole segment under the log's lock when the background thread was late, and kept one recycled file. At
1,500 entries/s of 75 KB its p99 was 150 to 190 ms against a median of 1.8 ms. The fill now proceeds at 10 MiB/s at most,
a short spare file is used when space is ample, and eight recycled files are kept. The gain is unproven: in two
alternating runs at a load average near 100, p99 ranged from 17 to 620 ms before and from 72 to 270 ms after.
