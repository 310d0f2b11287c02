# `mailbox restore` ignored the repairs in force (ledger-4, rewind-3, -4, -7, restore-one, web-16, web-23, tools-7, stress-11, lead 10)

**Found by** independent testers (models).

| Id | How it showed | Fix |
| --- | --- | --- |
| ledger-4 | Discarded phishing returned, through a cancelled purge. | Removals that a repair in force cancels, or whose message its cutover restored, do not count. |
| rewind-4, web-23, tools-7 | An intruder's folder name, an old parent, or a cancelled import's folder returned. | `FolderTimeline` follows only the verbs in force, and moves deleted subfolders with their parent. |
| rewind-3 | An original did not return beside its copy without the attachment. | Only equal bytes count as present. |
| rewind-7 | Messages returned in the order of delivery. | They are sorted by their creation or last move. |
| restore-one | An email of two deleted folders returned to one. | It returns to each. An expunge can be half of a move, so of those still only the last counts. |
| web-16 | A parent that a restore had created stayed unsubscribed. | It is subscribed. |
| stress-11 | A restore near its memory limit stopped part of the way. | It selects in windows of email ids, each with the removals of emails that share a Message-ID. |
| lead 10 | One command hashed gigabytes on the apply thread. | A command ends after 16 MiB to hash. |

**Cost.** A page reads the history twice per window, and the first page reads all windows for the quota. Across windows, the order is that of the emails' arrival.
A move by an upload that alters the bytes now gets its source back too.

**What remains.** An email that the user deleted, and that a later repair would have discarded, can still be restored: no record says so without a replay.

**Tests.** `RestoreSelectionTest`, `RestoreCommandsTest`, and the scripts of these ids.
