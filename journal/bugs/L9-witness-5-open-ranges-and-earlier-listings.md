# Ranges that skipped a retired UID, or named one that the client knew to be gone (L9, witness-5)

**Found by** independent testers (models).

| Case | Before | Now |
| --- | --- | --- |
| `STORE 1:3` over a gap and a retired UID, in a session that cannot know of it | OK without effect on that message | `NO [EXPUNGEISSUED]` until the session lists the folder, as for `MOVE` |
| `2:*` or `2:9` in such a session | The same | The same refusal |
| `STORE 2:3` with the retired UID as a bound, after a listing | The same | Forwarded, as for `MOVE` |
| A range of UIDs that arrived and were retired between two commands of the session (session-2) | The same | Forwarded |
| `MOVE 1:3` after a listing and a further `SELECT` (witness-5) | Moved the repaired email | Moves 1 and 3 |
| `UID FETCH N:*` and `UID SEARCH UID N:*` with an unannounced message | Also returned the former last message | Only the new one |

**Cause.** The shard judged a `STORE`'s range and the front-end the others, and only the latter could refuse. Both ignored open ranges. A listing covered UIDs
that had not been assigned yet, and ended with the selection.

**Fix.** `WriteSet.addQueuedUids` decides for all three commands. A listing ends below the UIDNEXT of its time, and is saved with the folder's MODSEQ. The shard
returns the MODSEQ at which each UID was retired, so a saved listing counts only for earlier cutovers.

**Rejected.** Forwarding `N:*`: a script that moves everything since its last run would take mail that the repair has put elsewhere. Saving the absent UIDs as a
bitmap, which takes megabytes for imported UIDs near 2^32.

**A regression of this fix,** found by a tester (a model): after a listing, `UID STORE 1:<UIDNEXT-1>` marked rescued mail read if the last UID was retired. That range now shows nothing
about the client (`storeToAllAssignedUidsAfterAListingNamesNoRetiredUid`).

**A further case,** found by another: with UIDs 2 and 3 retired, `*` is UID 1, so `UID STORE 2:* +FLAGS (\Deleted)` deleted a message that the client never meant. An open range is now refused for
a deletion too, and `N:*` reaches nothing below N while a later UID is forwarded (`rangeFromARetiredUidToStarSparesAnEarlierMessage`).

**No fix is possible** in two cases, which are now limits. After the server has told the session that UID 2 is gone, `1:3` is what an up-to-date client
sends for 1 and 3: applying it moves mail that this client never meant, and no command could end a refusal. `1:*` is the same bytes whatever the client knows, so it names no UID.
A forwarded `\Deleted` without a copy is skipped on purpose, and a notice reports it.

**Cost.** One more read for a `STORE` whose range spans a UID that the session neither holds nor knows to be gone, and for a `SEARCH` of `N:*` beyond the view.
A program that writes to `N:*` without ever reading the folder is refused while a UID in that range is forwarded.

**Tests.** `StaleSessionTest`: `writeThatWouldSkipARetiredUidIsRefusedUntilTheFolderIsListed`, `rangeNamesRetiredUidsThatWereNeverAnnounced` and new cases of four others.
`transferOfARangeWithAGapAndARetiredUidIsRefusedUntilTheFolderIsListed` had relied on witness-5, since its session had listed the folder; it now uses another session.
`PagedWriteTest.unlistedRangeIsJudgedWhole` was moved to feature level 3, the last at which the shard judges the range, and then deleted with that level's traffic. The script `range_with_gap_is_forwarded_in_later_page`
now accepts the refusal if it has changed nothing.
