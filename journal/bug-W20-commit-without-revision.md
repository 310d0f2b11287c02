# `undo commit` could commit a repair that its operator had not seen

**Found by** the developers' third review. If two operators share a token and a machine, the cluster cannot tell who set the repair.

**Fix, in part.** At a terminal, `undo commit` without `--revision` shows the report, asks, and sends that report's revision.

**Not fixed.** A program that omits the revision, and shares its token and address with an operator, can still commit that
operator's repair. Requiring the revision would break every program that follows the manual of 0.2.0.

**Cost.** One question, also for a script whose input and output are a terminal. `--revision` avoids it.

**Test.** `UndoCommandsIT.commitAtATerminalShowsTheReportAndAsks`.
The Java tests failed without the fix.
