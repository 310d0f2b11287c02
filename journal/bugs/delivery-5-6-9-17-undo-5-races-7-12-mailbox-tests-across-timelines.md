# `duplicate` and `mailboxexists` answered from the wrong timeline

Found by three independent testers (models), areas `delivery`, `undo` and `races`.

| Bug | Symptom |
| --- | --- |
| delivery-17 | 23 of 230 emails that arrived during a commit stayed discarded: the new filter tested a folder that only the repaired timeline had. |
| delivery-5 | After `--rescan`, `duplicate` read the old ids: one email was lost, and one stored twice. |
| delivery-6 | A range that began with a repeat hid the ids tracked since the email's first delivery. |
| delivery-9 | After a cutover, live `duplicate` discarded the only good copy as a duplicate of one that the undo had removed. |
| undo-5, races-7 | An undo with `--until` restored or removed a delivery after its range. |
| races-12 | `--cancel-client` restored a folder, but not the mail that `mailboxexists` had discarded without it. |

## Cause

A verdict that reads the mailbox was treated as a function of the email. Each repair had its own tracked ids, which saw only the
deliveries that it still decided, and were dropped at the cutover.

## Fix (rules version 3)

- `RepairedIds` is the one set of ids of a replay. A delivery that is filtered again replaces its live rows; the others keep theirs, and
  need no evaluation.
- The cutover writes a *correction* row for each id on which the timelines differ. A later replay ignores the corrections in its window,
  so a revert works. The rows are staged like any others. At first `OverlayRows` did not overlay their tag, so a delivery between a
  staged cutover and its fold read the old ids; the property test found that.
- Within a filter's or rescan's range, a recorded version that reads the mailbox always runs again. That covers the commit's own
  version and a `filter set` during the undo.
- Outside all ranges it runs again only for a folder test with another result, and never turns into a discard. Differing ids do not
  count there, or `--until` would change later deliveries again.
- Repairs of versions 1 and 2 keep their own ids, so their results stay. They are also shown the deliveries that a version 3 repair
  has taken over.

## Rejected

- Ending all tracked ids at each cutover. It is simpler, but any undo would let the duplicates that straddle it through.
- Keying a correction by the mailbox's version. Every live write would then restage all corrections. Its position follows the id's
  latest row instead.

## Cost

A replay compiles each recorded filter version once to learn whether it reads the mailbox. A cutover scans the mailbox's tracked ids if
the replay changed any, or if its window holds an earlier cutover.

## Tests

`MailboxTestsReplayTest` and `RescanTest.duplicateTestOfTheRecordedFilterSeesTheNewAnswers`; the cases of these bugs failed without the
fix. `UndoPropertyTest` now generates filters with `duplicate`. The seven scripts exit with 0.
