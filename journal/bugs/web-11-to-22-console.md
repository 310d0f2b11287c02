# The console did something else than it showed (web-11 to -14, web-17 to -22, part of web-24)

**Found by** two independent testers (models), in Chromium.

| Id | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| web-11 | After another address was typed, a restore went to the mailbox last shown. | An edit clears the results, and the dialog names the mailbox and folder. | `HelpdeskIT` |
| web-12 | A restore added other mail than was confirmed, because it evaluated its range again. | A dry run returns its absolute range, which the console sends. | `HelpdeskIT` |
| web-13, web-14 | Two open undos shared one stored draft, which was lost or moved to the other. | Drafts are stored by undo, and one of another scope is not restored into an open undo. | `ConsoleFeedbackIT` |
| web-17 | A restore silently omitted mail that the mailbox still had. The wrong count had gone with restore-one. | The dialog gives that number. | None |
| web-18 | A folder filter without a match blamed the retention window. | The text names the filter's rules. | None |
| web-19 | A tab showed an old commit as the latest, from a cache by aborted undo. | The cache is gone. | None |
| web-20 | **Prepare this undo** edited another open undo. | It selects a new draft first. | None |
| web-21 | A sender without its top-level domain, and a range that ends before its start, matched nothing. | The first is a part of an address, and the second an error. | `UndoCommandsIT` |
| web-22 | The audit log showed a refused restore like a finished one. | The entry has its operation's error, while that is listed. | `RestoreIT` |

Of web-24, these are fixed: "opened elsewhere" for one's own undo, the search in the URL after a sign-out, the Stage dialog's hint, and the warning of `undo commit --help`.

**Cost.** While it shows an aborted undo, a tab lists the undos at each poll.
