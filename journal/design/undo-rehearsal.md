# Rehearsing undos, and the other steps on the commit

**Problem.** A first undo of 1 million verbs on three local nodes cost the JIT compilers 4.6 and 7.0 core-seconds, and the
workers 6.0 and 8.7. The compilers were nearly idle before it. JFR counted 908 deoptimizations: real mail takes branches
and types that the synthetic warm-up does not. [Later runs](five-nodes-0.4.0.md) show that the rehearsal gains 1.4 times, and that the pacer is not why p99 rose.

**Method.** The machine had 32 cores and a load of 70 to 100, so no wall time is usable, and equal runs differ by 10 to 20% in
CPU time. *One thread* means one replica's nine shards of the standard incident (3,453 changed mailboxes), undone on one
thread without Raft, by a harness that is not in the repository. **Each figure is one run.**

## Each step

| Step | Before | After | Verdict |
| --- | --- | --- | --- |
| Rehearsal; one thread, compiler time of the first undo | 1,964 ms | 566 ms | A gain. It rehearsed on one of the nine measured shards, and the second build also had a faster replay. |
| Rehearsal; cluster, compiler threads | 4.6; 7.0 core-s | 4.5 core-s | Not shown. The last rehearsal ended as the undo began, and 837 deoptimizations remained. |
| A small diff kept from the replay; one thread, commit per changed mailbox, four rounds | 205 to 235 µs | 197 to 229 µs | Within the noise. Its code fell from 11% to about 3% of the commit's profile. It keeps about 350 bytes more per change. |
| A page's emails in one batch; their share of the commit's profile | 15% | 16% | **None.** `RecordedRows` inherited a `getAll` that made point reads again. With that method delegated it has not been measured. |
| Exact recent writes; a partial command waits; the pacer charges only workers; deferred checkpoints | | | Not measured apart. The only figures are those of the patch for 0.2.0 that they came from. |
| Logged-in users first | | | It changes only the order. Their waiting time was not measured. |

On a quiet machine, all of this together with the new replay took 4.26, 4.75 and 4.44 s for 6.3 million verbs, against 4.31, 5.35 and
5.59 s for 0.3.0. That shows no gain. **The client p99 was worse:** 89, 109 and 138 ms against 64, 74 and 105 ms, and 6 to 8 times that
before the undo. The cause is not known. The first suspect is the pacer, which no longer charges applying. The nodes also used
0.5 to 0.8 cores more in the minute before the undo; three rehearsals of 8 s would explain 0.4 of that.

## Where the commit's time goes

One thread, compiled code, before these steps: 190 µs per changed mailbox, beside 700 µs of replay.

| Part | µs | Largest items |
| --- | --- | --- |
| Building | 128 | Point reads 50 (emails 29, head 12, folders 9); the notice 19; computing the diff again 21 |
| Applying, per replica | 45 | RocksDB's write 14; encoding the batch and updating the row cache 8; parsing and the undo's rows, per command, 11 |
| Leader | 14 | Summing the parts' totals 5 |

With three replicas that is about 280 µs, without Raft and flushes. Point reads and RocksDB's inserts alone take about 90 µs, so
this row layout allows at most 3 times, and the profile is otherwise flat.

## Not built

- **Packed rows.** Per-row work is 22 µs per replica. Halving the 37 rows would save an estimated 33 of 280 µs and part of the
  flush, for a new storage format.
- **No row for an unchanged mailbox.** The `Cutover` is what puts a repair in force. Suppose that both filters send an email to Junk
  for its score, before the faulty rule is reached. Without a `Cutover`, a later rescan that lowers the score would run the faulty
  rule. So it needs an implicit cutover at the commit's position, in the rules, both models and every stage of a commit.
- **Deferred indexing per mailbox** was set aside because it conflicted with write-behind, and [built later](five-nodes-0.4.0.md#two-changes-from-the-profile).
- **A smaller young generation** and **`Tier4InvocationThreshold`** were not tried again.
