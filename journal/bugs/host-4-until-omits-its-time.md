# `--until` omitted the verb at its time (host-4)

**Found by** an independent tester (a model), who copied two times from `mailbox history` and got one of two folders back.

**Cause.** Every point resolved to the position before its millisecond, at both ends of a range.

**Fix.** From feature level 4, the API marks the end of an undo's or a filter test's range with `Point.includes_time`, and `Points.resolve` adds 1 ms.

| Option | Why not |
| --- | --- |
| Add 1 ms when parsing | The status and the audit log would show another time than was typed, and a reused repair would grow. |
| Add it to every directive | An undo of an earlier release would change its range between its replay and its commit. |
| Include the whole second of a time without a fraction, as the trace does | A script that passes `$(date -u +%FT%TZ)` would cancel up to a second of later actions. Only the console does so, because it shows no fractions. |

`GET /deliveries` is unchanged: it counts whole 10 s buckets, so an inclusive end would count one bucket in two adjacent ranges.

**Test.** `OperatorMistakesIT.rangeIncludesTheVerbsAtBothOfItsTimes` fails with 0.3.0.
