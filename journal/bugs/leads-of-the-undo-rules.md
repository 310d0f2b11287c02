# Leads about the undo rules and IMAP, and three weak checks

**Found by** independent testers (models), mostly by reading; see [their list](../design/testers-leads-0.5.0.md).

| Lead | Outcome | Test |
| --- | --- | --- |
| Cancelling an import and an intruder's `MOVE` left an email in Trash that a later import had confirmed. | Fixed. The confirmation copied the live messages, with the effects of cancelled verbs. Replay now remembers where such a verb found a revoked email's kept message, and puts it back, guarded. | `FamilyLinksTest.confirmedEmailLeavesTheFolderOfACancelledMove` |
| The check before a `DELETE` read one page of recent mail. | Fixed. It reads up to 200,000 rows, about 0.1 s of the apply thread, and refuses once beyond that. | `FolderIdentityTest.deletionIsRefusedForRepairedMailBeyondTheFirstPage` |
| `permitsDeletion` does not skip a repeated `\Deleted`. | The manual was incomplete. The message has the flag already, and if an undo takes that away, the forwarded write starts a guard. | |
| `RENAME` can give a name a lower UIDVALIDITY. | Tried and undone. Raising it when the name had a higher one broke `UID_VALIDITY_IS_CONSTANT` at seed -19: a folder keeps its value across a rename, also for sessions that have it selected. It would also stop mbsync when a user renames a folder back over a newer one. The value still differs from the name's last, so clients discard their cache. | |
| `VANISHED (EARLIER)` spans UIDs that never existed. | Not changed. Nothing records which UIDs a stage, an import or a recovery skipped, and no client can have cached one. | |
| Cancelling a hijacker deactivates a script that the user has since saved. | Tried and undone. The hijacker had activated it, and a rule editor saves all of a script's rules. With the edit kept active, the hijacker's forward kept one queued email and took the next. The user's version stays stored, and the guide now says so. | `UserFilterUndoTest.cancellationDeactivatesAHijackersScriptThatTheUserHasSaved` |

| Check | Now |
| --- | --- |
| `ReplayPropertyTest` ran only with the family trie. | It also runs 4,000 histories, and the seeds that once failed, without one. |
| `UndoPropertyTest` accepted any horizon while a span held the shard's. | The horizon must not precede the last step of the clock outside all spans. A horizon is a time, and that test's verbs share milliseconds, so it can stop well before a span. |
| `check_undo_invariants.py` accepted any refusal for reclaimed history. | The rewind point, or that of a reverted undo, must be older than the retention window. |
