# A returned folder answered a queued write with OK and no effect (timeline-3)

**Found by** an independent tester (a model), before the release of 0.5.0. The fix of client-1 caused it.

**How it showed.** A repair removed a folder, and a revert returned it with its UIDVALIDITY. A queued `UID STORE` or `UID MOVE` of an old UID got OK and did nothing.
So did one after a cancelled `RENAME`.

**Cause.** The returned folder has a new id, and redirects are keyed by folder id. A UID that a client's `RENAME` or `DELETE` retired has no redirect at all.

**Fix.** The folder's row records the last UID of its predecessors. `WriteSet` refuses a write that includes such a UID with `NO [EXPUNGEISSUED]`, unless it is in a range
from UID 1 to `*` or to a later UID.

**Rejected.** Keying redirects by MAILBOXID, or a new UIDVALIDITY for a folder that had redirects. Neither covers a cancelled `RENAME` or `DELETE`.

**Cost.** The write is refused, not forwarded, so the user must repeat it. The refusal does not expire, and also hits a UID whose message was gone before the folder was.

**Tests.** `ImapCutoverIT.writeToAnOldUidOfAReturnedFolderIsRefused`; `history/timeline_returned_folder_drops_forwarded_write`.
