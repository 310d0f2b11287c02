# Writes by UID range missed retired UIDs silently (L9, W6, imap-9, races-13)

**Found by** independent testers (models), areas imap and races. L9 and W6 were known issues.

**How it showed.** With a plain OK each time:
- A new session's `UID MOVE 1:2` of two retired UIDs did nothing (L9).
- `UID COPY 1:2`, `UID COPY 3:4` and a deletion of `1:4` left originals beside their copies (W6).
- `FETCH 1 (UID)`, or a replacing STORE of another message, stopped the forwarding of a later range (imap-9).
- A range with a real gap was forwarded if the gap and the retired UID were in different pages (races-13).

**Cause.** A range names only what the view holds, and nobody was told of the rest. Sessions remembered whole sets and
dropped them at any overlap. A FETCH by number counted as a listing of the whole folder. The shard judged the rest of a
range alone.

**Fix.** Per case:
- From feature level 3 on, a write also sends the UIDs that its ranges span without naming. The follow-up notice lists each
  of their moved messages once, as `not-forwarded`.
- Sessions remember single UIDs, so the sets of a move may be written in any way. After a forwarded COPY, a range that
  begins or ends with a reported expunge comes from a client that has not read the report, and is forwarded.
- A FETCH by number lists only the UIDs that its numbers span.
- The shard says when it has rejected the range in which its page ended, and the front-end drops the rest of it.
- At first, a range was not reported once the session had listed the folder, or if it ended with `*`. A client can list a
  folder and then send its queue, so both are now reported. Only a `STORE` to `1:*`, and a range up to `*` from a session that
  knows of the expunge, are not: they stand for whatever the folder holds, and the cutover's notice lists the move.

**What no server can fix.** mbsync and offlineimap compare the folder first, find the UID gone and discard their queued change. No
command arrives, so nothing is acknowledged, and the server cannot know of the change. They would send it only if the old UID still
existed, which is the old timeline. The same happens when any other client moves the message.

The check for a gap stops at 2,000 retired UIDs, to bound the time in the apply thread.

**Rejected.** Forwarding every range of a MOVE, which can move mail that the client never meant into a trash folder.
Refusing such ranges, which are valid IMAP.

**Cost.** A client that writes `1:3` for 1 and 3 can get a follow-up notice about UID 2 that it did not need, once per
message. Each write by a range with gaps logs those gaps.

**Test.** `StaleSessionTest`: `followUpListsARetiredUidThatARangeMayHaveMeant`,
`queuedCopiesAreForwardedAfterTheFirstHasReportedTheirExpunges`, and new cases of `moveThatNamesARetiredUidStaysAMove` and
`rangeFlagsARetiredUidOnlyIfTheSessionCannotKnowThatItIsGone`; `PagedWriteTest.unlistedRangeIsJudgedWhole`. They failed
without the fix. `bug-tests/undo/queued_range_move_is_dropped.py` and `bug-tests/undo/split_stale_move_duplicates_mail.py`
and `bug-tests/imap/unrelated_command_stops_forwarding.py` and
`bug-tests/races/range_with_gap_is_forwarded_in_later_page.py` and
`bug-tests/imap/listed_range_skips_retired_uid.py` exit with 0 after the fix. Two cases that had asserted no follow-up notice now require one.
