# `undo commit` could commit a repair that its operator had not seen (W20)

**Found by** the developers' third review.

**How it showed.** Between a program's replay and its commit, a second operator with the same token and address replaced the repair by
`discard;` and replayed. The program's commit, without a revision, committed that.

**Cause.** The coordinator took the token and the address for the repair's author.

**Fix.** At a terminal, `undo commit` shows the report, asks, and sends that report's revision. Without a revision, a repair that has replaced
another, or whose undo follows an operator's abort within an hour, is committed only by the session that set it. The command line sends its POSIX
session id as `Client-Session`. A caller of the API without that header must name the revision. An undo with a single repair needs nothing new,
because there is nothing to confuse it with. Always requiring the revision was rejected: it would break every program that follows the manual of 0.2.0.

**Cost.** A program that revises a repair, or aborts and reopens, must send the revision or a session, or for the latter the undo's id. The fault
tests' operator did so without any, and now sends the revision. Two jobs in one login session still look alike.

**Tests.** `CommandsTest.commitWithoutRevisionOfAReplacingRepairNeedsItsAuthorsSession` and `UndoCommandsIT.commitAtATerminalShowsTheReportAndAsks`.
Both failed without their fix. `commit_without_revision_takes_other_repair.py` exits with 0.
