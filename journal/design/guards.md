# Storing guards, and numbering cutovers

The undo rules keep one guard per family, but the store's rows, history images and cutover pages are per message.

## Where a guard lives

| Option | Cost | Result |
| --- | --- | --- |
| Three bits in the message row, and a guard row for any family that is not one message at home | The row needs its own history images and expiry. In a staged cutover it belongs to several pages, which live writes invalidate separately. | The first design; not built |
| The whole guard in every message, and an index row per message if the family has several | 2 bytes for one message at home. Starting or ending a guard rewrites every member, which the bits require too. | Chosen |
| The same, with an index row for every guarded message | A fifth row for each change of an ordinary undo | Not built |

A guarded live family always has a message (rule 9), so nothing else must be stored. Expiry, erasure and the replicas' digests
need no code for guards. The home is a folder id, so renaming or deleting it writes no message.

No index leads from an email to its copies, because it would add a row to every `COPY`. Only a forwarded deletion of an unguarded
message and the conversion below need them. The email row's count and exclusive or identify one unknown copy, and more take a bounded scan.

## Ordinary writes

`StoreBenchmark verbs`, microseconds of apply-thread CPU per verb, in alternating runs on a shared machine whose load rose meanwhile:

| Run | Deliver | Fetch | SetFlags | Move | Expunge |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 43.9 | 20.8 | 21.9 | 28.9 | 27.9 |
| Guards | 42.3 | 19.0 | 21.3 | 27.9 | 27.4 |
| 0.3.0 | 49.9 | 22.9 | 24.4 | 31.8 | 31.0 |
| Guards | 53.5 | 25.7 | 27.1 | 35.8 | 34.6 |
| 0.3.0 | 56.8 | 25.1 | 26.7 | 35.3 | 33.6 |
| Guards | 53.4 | 25.5 | 27.7 | 37.3 | 34.1 |

The pairs differ by -4%, +10% and 0%, while 0.3.0 differs from itself by 24%. So a cost of a few percent is not excluded. The stored
bytes per verb are identical. The benchmark's mailboxes have had no cutover; one that has pays a point read per named message, as in 0.3.0.

## Pending returns of 0.3.0

Converting all rows in the entry that raises the level is unbounded. Converting them without a history record hides the guard from a replay,
which derives the live family from images. So a system verb, `AdoptGuards`, converts a group when something first needs it: a verb, the mailbox's next
cutover, or a retention sweep that the rise starts. The cutover must come after the conversion, or a later one would bring back a guard that a revert
had ended. The rows of removed messages are ignored, because they keep their folder after the user has ended the return.

The logs in `shard/src/test/resources/log-3` were recorded from release 0.3.0: three shards of its property test, and one with pending returns.

## A commit during the upgrade

The plan was to hold the feature level while an undo commits. That deadlocks once every storage node is upgraded: the new release has no
replay under the old rules, level 3 cannot store guards, and a commit cannot be aborted. Writing new-rule cutovers without guards would drop
the protection that 0.3.0 gives.

So an upgraded worker builds no cutover below level 4, and the level rises regardless. A commit that has begun waits and then ends under the new rules;
each mailbox's `Cutover` records which rules it got. A commit that has not begun is refused until the rise and another replay.

## Cutover numbers

`lastUndo` was both an identity and an order. The number is now `max(previous + 1, undo)` instead of a counter from 1, so every stored redirect,
tracked id and history record of earlier releases already holds a valid one. The set of applied undos is in the head, not in rows: a row
would add a third to the three that an unchanged mailbox costs. Undos in order add no byte to the head.

## What failed

- A staged page's digest covered the destinations of reported changes only. A guard-only change then kept the id of a home that a live write had deleted,
  and one family had two guards. `CutoverPropertyTest` found it (seed 13) through `IndexChecker`'s check of families.
- A live return first kept the message's shown level. Only a first `Fetch` is logged, so a revert removed mail that the user had since listed at home.
  The reference model found it; a returned message now counts as not shown.

## Staged copies

A staged `COPY` ran the verb on one source at a time. A guard's end and its family id depend on all named members, so the unit is now the
family, which is staged again after a write to any member. The mark that lets a forwarded `\Deleted` complete a move is staged too: written at once, a `COPY`
that later failed would have permitted the deletion. A staged `Copy` returns nothing, because the stage has no UIDs in the home.

Replay's slices can split a family, so it [joins that family's parts](../bugs/rules-5-family-slice-live-and-replayed-families.md) again.
