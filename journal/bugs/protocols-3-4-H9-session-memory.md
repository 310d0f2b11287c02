# One user's sessions took or escaped the memory budget (protocols-3, protocols-4, H9)

**Found by** an independent tester (a model), area clients. H9 was known from the records.

**How it showed.** 31 sessions of one mailbox announced a literal of 1 MB, and every command of other users above 8 KB got
`BYE [UNAVAILABLE]`. And each session that stored `\Deleted` on 65,536 absent, distant UIDs kept 2.4 MB, so that the 381st
ended the front-end.

**Cause.** The commands of all sessions had one owner in the budget, as had all blocked clients. What a session keeps between
commands had no reservation.

**Fix.** Both count towards the mailbox; sessions before their login share one owner. After each command and wake-up, a session
reserves an estimate of its view, pending changes, keywords, deletion marks and unfinished moves, or ends with
`BYE [UNAVAILABLE]`. The first 64 KiB need no reservation. Clipping the marks to UIDNEXT was rejected: an import can make UIDNEXT
as large as it likes.

**Cost.** A session on a folder with some 100,000 scattered UIDs can be disconnected while the budget is spent.

**Test.** Both tests of `CommandMemoryTest` failed without the fixes. `limits/unfinished_commands_disconnect_other_users` and
`limits/deleted_marks_end_frontend` exit with 0. Each connection's fixed buffers stay outside the budget; the connection limit
bounds them.
