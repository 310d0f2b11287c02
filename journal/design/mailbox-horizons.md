# A retention horizon for each mailbox

## Problem

One horizon and one kind of pin served a whole shard. Four bugs came from that: one user's deletions took everybody's undo window
([B8](../bugs/B8-one-mailbox-shrinks-every-window.md)), a skipped mailbox's history expired
([oversized](../bugs/oversized-omitted-shard-history-expires.md)), and both open and chained undos of one mailbox stopped a shard's retention
([H14](../bugs/H14-small-undos-hold-the-shard.md)). Release 0.3.0 had rejected a horizon per mailbox, because replays, traces and
replay segments assume that every verb after the horizon exists.

## Design

The shard keeps its horizon, and every reader that works on all mailboxes still uses it. A mailbox whose horizon differs has a row
(`MailboxHorizons`). It is behind if a pin with a scope holds it, and ahead if the budget has shortened it. Normally there are no such rows.

- The time index, the committed repairs and the rescans' answers expire by the oldest horizon. Replay segments and the text index still
  go by the shard's, so a held mailbox is replayed from its rows.
- `ReplayPlan.limitToHorizon` and `ReplayReader` start a mailbox's replay at its horizon. That is sound because a mailbox's horizon crosses
  the span of an undo that includes it only whole, or stood inside that span before the undo began and then stays there.
- A pin now starts at its undo's own span. Before, it started where the replay plan did, which is the closure over all undos, whatever their scope.

| Option | Verdict |
| --- | --- |
| Derive a mailbox's horizon from the pins, without rows | Rejected. A new pin can start before what is retained, so the derived horizon would move back and claim deleted history. |
| Let no undo with a scope hold the shard's horizon | Rejected. `undo run --revert-undo` without `--mailbox` would be refused within the window, which worked in 0.4.0. Such an undo still holds the shard for its own span, but no longer for those that it overlaps. |
| Drop only a heavy mailbox's removed bodies | Rejected. A replay would judge or restore placeholders, and a storm of flag changes has no bodies. |
| Fail or skip a shortened mailbox in a cluster-wide undo | Rejected. One user could then block an undo, or lose the repair of the last day, which is still retained. It is repaired from its horizon and listed. |
| Count the retained bytes in each mailbox's head | Rejected. Every verb and cutover would pay, and old data would need the scan anyway. `RetentionSurvey` runs only above the budget, for at most a tenth of the time. |

## A trap

`RepairedIds` gave a cutover's corrections of `duplicate` ids the position of the plan's start, and took every correction after a later
plan's start for one of its own window. With horizons that advance separately, the later start can pass that position while the cutover is
still in the window. Corrections now follow the start of their own undo's span.

## Costs

- One point read per replayed mailbox.
- The repairs of undos stay for as long as any mailbox of the shard is held: one row each.
- Format 5: the row `P`, the mailboxes of a pin, and `AdvanceHorizon.mailbox_horizons`.
