# Staged commit

## Problem

An operator's canary was a separate, scoped undo. Its mail was scanned again for the full undo, and the revert of the full
undo covered only 25 of 36 mailboxes.

## Options

These were compared by reading the code. Only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| What is a stage? | A child undo with its own number | Rejected. Notices, reverts and the trace would all need a mapping to the operator's id. |
| | One commit that pauses at the stage's edge | Rejected. It would block every overlapping commit for the length of the canary. |
| | A further `COMMIT` step, over a predicate on addresses | Chosen. No mailbox needs a row, and other undos commit between the steps. |
| Which version does a stage's delivery record? | One outside the sequence | Rejected. `filter show`, the trace and the verdict counts would not know it. |
| | The next one, without activating it | Rejected. A recovered coordinator activates the highest version that a shard has, and later repairs would take its deliveries as superseded. |
| | N for the stages, and N + 1 as a copy of the active filter | Chosen. The highest version is still the active one. |

## Costs

- Each delivery reads one more row, which is absent unless an undo is staged. That was not measured.
- The first stage changes the resolved repair, which drops the cached replays. Each stage and the rest replay their mailboxes again.

## What failed

After a forced recovery, the commit of the rest activated no filter. A shard reports its repair as superseded by the next
version, which for a whole commit is the activated one. After a stage that version does not exist, so the adoption now drops it.
