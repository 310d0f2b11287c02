# The console did something else than it showed (web-11 to -14, web-17 to -22, web-24)

**Found by** two independent testers (models), in Chromium.

| Id | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| web-11 | After another address was typed, a restore went to the mailbox last shown. | An edit clears the results, and the dialog names the mailbox and folder. | `HelpdeskIT` |
| web-12 | A restore added other mail than was confirmed, because it evaluated its range again. | A dry run returns its absolute range, which the console sends. | `HelpdeskIT` |
| web-13, web-14 | Two open undos shared one stored draft, which was lost or moved to the other. | Drafts are stored by undo, and one of another scope is not restored into an open undo. | `ConsoleFeedbackIT` |
| web-17 | A restore silently omitted mail that the mailbox still had. The wrong count had gone with restore-one. | The dialog gives that number. | None |
| web-18 | A folder filter without a match blamed the retention window. | The text names the filter's rules. | None |
| web-19 | A tab showed an old commit as the latest, from a cache by aborted undo, and stayed on the undo that it had selected. | The cache is gone. A selection ends once an undo starts after the selected one has ended. | `ConsoleFeedbackIT` |
| web-20 | **Prepare this undo** edited another open undo. | It selects a new draft first. | None |
| web-21 | A sender without its top-level domain, and a range that ends before its start, matched nothing. | The first is a part of an address, and the second an error. | `UndoCommandsIT` |
| web-22 | The audit log showed a refused restore like a finished one. | The entry has its operation's error, while that is listed. | `RestoreIT` |

Of web-24, these are fixed: "opened elsewhere" for one's own undo, the search in the URL after a sign-out, the Stage dialog's hint, and the warning of `undo commit --help`.

| The rest of web-24 | Now | Test |
| --- | --- | --- |
| The Stage dialog lost its input on an error, and Notice its text when the scope changed. `example.com.` was another domain. | Both keep it. The console drops the dot. | `ConsoleIT`, `ConsoleFeedbackIT` |
| An alias or a `+tag` address in Mailbox gave contradictory errors. | It shows the mailbox that gets the mail. | `HelpdeskIT` |
| The restore of an empty folder reported "0 messages". | The dialog and the result count the folders, and say that **Restore into** recreates none. | `HelpdeskIT` |
| "Commit the rest" showed only the committed counts. | It says that they omit the rest. | None |
| Revert was offered for a reverted undo, and the overlap error named commands. | The event offers its rewind point, and the error names the buttons. | None |
| Deleted folders with a long common prefix looked alike. | Their names wrap. | None |
| A helpdesk's page did not turn grey. | It polls `/identity`. It gets no links, because its token cannot list the nodes. | None |
| Time fields refused a date. | A date is its day in UTC. | None |

Not changed: the preview calls a script that differs only by comments the script of a stored version, because the check for a replaced filter treats them as equal.

**Cost.** While it shows an aborted undo or has selected an ended one, a tab lists the undos at each poll.
