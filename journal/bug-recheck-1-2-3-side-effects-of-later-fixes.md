# recheck-1, -2 and -3: wrong answers that later fixes introduced

**Found by** an independent tester (a model), who reviewed the fixes of paging-1 to -6 and rules-1 to -6. Release 0.2.0 passes all three
scripts. **All are open, and no fix has been attempted.** The fixes that caused them stay, because none of these loses mail, and the bugs
before them were worse.

| Id | What showed | Cause | Proposed fix | Script in `bug-tests/undo` |
| --- | --- | --- | --- | --- |
| recheck-1 | A `STORE` with 1,500 ranges flagged all 3,000 moved messages, and the notice listed 1,000 as `not-forwarded` | `MailboxService.truncateSelection` cuts `unlisted_ranges` but not `spanned_uids`, so `finishPage` reports UIDs that a later page forwards | Return the spanned UIDs beyond the truncation in `remaining_spanned_uids`; bound the front-end's batches alike | `many_ranges_report_forwarded_messages` |
| recheck-2 | `filter test` of the active script predicted INBOX for a discarded duplicate | `TrackedIds` hides every correction after the first tested delivery's last undo | Store the tracking delivery's position in a correction, and accept those before the tested range | `filter_test_ignores_restored_original` |
| recheck-3 | An undo with `--until` restored a later duplicate although its original remained | `RepairedIds.mayLackOriginal` holds for every correction | With that position, test whether this timeline discards the original | `bounded_undo_restores_duplicate_beside_original` |

## Gaps in the checks

- The reference model copies `mayLackOriginal`, so the property test cannot find recheck-3.
- `CutoverChecks` treats every redirect from before level 3 as marked, as the product does. It thus accepts races-3 for such a redirect.
- A history run (242 s, 15 faults, 26 undos, 43,457 deliveries) failed two checks of `check_history.py`. One was a documented
  `NO [EXPUNGEISSUED]`. The other had 42 cases of a lost flag; the four that were traced were a follow-up notice that its successor had
  replaced, which the checker takes for one message. The other 38 were not read, so the run is not established as clean.

## Leads

- A `COPY` by number may warn wrongly if the view holds a message's old and new UID.
- `markRedirectDeleted` may revive the marks of a message's older redirects.
- A replaced follow-up notice loses the flags that its user had set.
