# A refused SELECT or SEARCH kept the state that it must reset (imap-1, imap-2)

**Found by** an independent tester (a model), area imap.

**How it showed.** After `SELECT "R&D"` got NO, a pipelined `STORE 1:* +FLAGS \Deleted` and `EXPUNGE` emptied the previous
folder. After `SEARCH RETURN (SAVE)` with an unknown charset, `STORE $` marked the previous result.

**Cause.** Both parsers threw the NO, and only `execute` reset the state.

**Fix.** The dispatcher closes the folder after every failed SELECT or EXAMINE. That includes BAD, although RFC 3501 says
that BAD changes no state: an unquoted name with a space would otherwise empty the wrong folder just the same, and Dovecot
2.3.19 also sends `[CLOSED]` before its BAD (checked). The SEARCH parser returns a command that empties `$` and then
refuses. A SEARCH that gets BAD keeps `$`, as RFC 5182 demands. I checked each place that throws NO: only folder names and
charsets did so while parsing, and no other command must reset anything when it fails.

**Test.** `RefusedCommandTest`, which failed without the fix. `bug-tests/imap/failed_select_keeps_previous_folder.py` and
`bug-tests/imap/failed_search_keeps_saved_result.py` exit with 0 after the fix.
