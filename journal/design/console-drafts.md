# What the console's draft holds

## Problem

Release 0.1.0 kept one draft per tab. Opening Repair copied a script into it, and every open undo overwrote it. Browser
runs with several incidents in one tab showed what followed: a script that nobody had typed became part of a later purge
cancellation and removed 36 good emails; an aborted undo's scope applied to the next undo; another operator's undo erased
the draft. The tests had missed this because each used a new tab for one incident.

## Options

| Option | Result |
| --- | --- |
| Clear the one draft on more events | Not built. It cures stale fields by erasing more work, and a `filter set` is no event of the draft. |
| Keep drafts in the coordinator | Not built. Operators share token names, so they would share drafts, and typing would write to a Raft log. |
| Store only what the operator entered, with one draft for a new undo and one for revising an open undo | Chosen |

An unedited script is stored as null and stands for the active filter; the console checks that version again before it
sends. Replacing the filter is derived from the other fields until the operator decides. The costs are one more click
for a filter repair from a time or a snapshot, and one to reuse an aborted repair.

## Found on the way

- The console opens an undo with `POST /undo/run`, which aborts when a mailbox fails, so Retry and Skip never appeared for
  the first replay. Sending `rewind`, `repair` and `replay` instead would leave an open undo behind every refused repair.
  So Retry and Skip reopen the aborted undo with those three calls, when the repair is known to be valid.
- Verifying a committed undo after an abort cannot replace the abort's directive: a shard that refuses the verification,
  because its history is reclaimed, would keep the aborted undo's history pin. The verification waits for the abort.
- A healthy cluster cannot be made to fail a mailbox or a verification. Those browser tests add the failure to the polled
  status, and their Retry and Skip requests go to the real cluster.
