# Writes to retired UIDs got OK without effect (L9, expired-uid)

**Found by** independent testers (models).

| Id | How it showed | Fix |
| --- | --- | --- |
| L9 | A new session's queued `UID MOVE 1:2` moved nothing. | A client that knows a UID to be gone does not begin or end a range with it. The front-end lists the retired UIDs of such a range, and a `COPY` or `MOVE` names them if the range has no gap. |
| expired-uid | With a short retention window, forwarding expired under a connected, silent client. | From feature level 5 it lasts at least a day, which exceeds the idle timeout. |

**Rejected.** `NO [EXPUNGEISSUED]` for an expired UID: without its row, the shard cannot tell it from one that another client expunged, for which
clients expect OK. Forwarding or refusing `1:3` for a retired UID 2: clients write that range for 1 and 3, so the first would move rescued mail, and
the second would refuse a valid command at each retry of a client that reconnects. The follow-up notice still lists that message.

**Cost.** One more read for a `COPY` or `MOVE` whose range has a bound outside the session's view. A forwarding row, with its folder's name, can outlast a
window of less than a day.

**Tests.** `StaleSessionTest.queuedRangeThatEndsWithARetiredUidIsForwarded`, `RetentionTest.uidIsForwardedForTheWindowAfterACutoverThatWasStagedEarlier`;
`undo/queued_range_move_is_dropped.py`, `history/write_to_expired_uid_is_dropped.py`.
