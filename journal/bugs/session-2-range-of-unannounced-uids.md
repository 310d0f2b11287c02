# session-2: a queued UID range is dropped on a connection that was never told of its last UID

**Found by** an independent tester (a model). One connection selects Junk. Two emails arrive there, a second connection lists them, and an undo moves them to INBOX. `UID MOVE 1:2 Archive`
or `UID COPY` on the first connection gets OK and has no effect. A connection that selects Junk after the undo has it forwarded.

**Cause.** `FolderView.findRangesOfClientBehind` (line 166) takes `last < uidNext` for "was assigned", but the view's `uidNext` rises only with announced
messages. A UID that arrives and is retired between two polls never raises it; the folder status has the real value.

**Fix.** The range is compared with the folder's UIDNEXT, and [is forwarded](L9-witness-5-open-ranges-and-earlier-listings.md).

**Tests.** `StaleSessionTest.rangeNamesRetiredUidsThatWereNeverAnnounced` and `history/session_range_of_unannounced_uids_is_dropped`.
