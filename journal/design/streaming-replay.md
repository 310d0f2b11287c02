# Replay keeps only the divergence

## Problem

The initial design rebuilds the touched rows at the snapshot, applies the window's verbs to them, and compares the result
with the live rows. That reads the history twice (backwards, then forwards), holds every touched message, and reads every
touched live row, at the 2 µs each that the initial design measured for a sorted `multiGet`. It also has to start again
when the mailbox changes, which a mailbox with 200,000 changes and constant writes does all the time.

## Design

Each history record carries the live before and after image of the messages that it touched. Replay makes one forward
pass and tracks a message only while the timelines disagree about it. An untracked message has its before-image on both,
and the after-image says whether it has converged. The live state of a tracked message is known from the images too, so
the diff reads no message rows.

- Messages point to folder objects, and each live folder points to the repaired folder that holds its untracked
  messages. Renames and merges take constant time. A live folder is listed only if, at the diff, it differs as a whole.
- The folders at the snapshot come from inverting the few records that changed folders. The store indexes those, and the
  cutovers, which replay must know in advance because they decide which repairs reached the mailbox.
- A replay can be kept, fed newer records and asked for only the revised change records.
- Rule 6 forgets its marks at each cutover. They carry the last undo's number, so a cutover writes nothing to expire them.

The rebuild variant was not built, so there is no measured comparison with it. The price of this one is history size: 95
bytes per record in the benchmark below, before compression.

## Measurements

`ReplayBenchmark` (test sources of `replay`): 4,000 mailboxes, 1 million serialized verbs, a fifth of them deliveries, no
filter or storage. Thread CPU time on a shared 32-core AMD EPYC VM with other load, JDK 25, the last 5 of 10 rounds.

```
mvn -q -pl replay -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xms2g -Xmx2g -XX:+AlwaysPreTouch -cp replay/target/classes:replay/target/test-classes:$(cat replay/target/classpath) \
    org.mailrewind.replay.ReplayBenchmark 10
```

| Variant | Runs | Parse, replay and diff, ns per verb: best / median / worst round | Parsing alone |
| --- | --- | --- | --- |
| 10% of verdicts change | 3 | 706 / 870 / 1,173 | 571 / 675 / 949 |
| The same without the shortcut below, run alternately | 3 | 830 / 881 / 1,409 | 557 / 641 / 968 |
| All verdicts change | 1 | 1,182 / 1,223 / 1,733 | 815 / 1,133 / 1,272 |

That is about 1.1 million verbs/s per core, against an end-to-end target of 26,000.

The shortcut skips a verb whose messages and folders agree on both timelines. I expected it to be the main gain. Between
best rounds it saves 125 ns per verb, and between medians it is lost in the noise, because protobuf parsing takes three
quarters of the time either way. A hand-written decoder is the next step; it could save at most 0.6 of the 38 µs that the
target allows per verb, so it was not written.

A notice with 5 changes takes 8–18 µs and 3.3 KB; one with 50 takes 57–97 µs and 24 KB. Its bytes, which are replicated
and stored, matter more than its CPU time. The attachment is base64, a third larger than raw JSON, because no subject can
then produce a boundary or an overlong line.

## Large notices

A notice for 200,000 changes has tens of megabytes and must be exact at a cutover that holds writes for under 500 ms.
`PagedNotice` keeps it as fixed-size pages of self-contained base64, padded with JSON whitespace and a sixteenth left
free. Revising a record rewrites its page and the first. The cost is the slack, and records that are not in id order.
