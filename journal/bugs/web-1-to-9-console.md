# The console misreported repairs (web-1 to web-9)

**Found by** an independent tester (a model). Each test of `ConsoleFeedbackIT` fails with 0.3.0.

| Id | Cause | Fix |
| --- | --- | --- |
| web-1 | Selecting an event kept the draft's scope and clients. | It clears the clients. The scope stays, because dropping it would widen an undo silently, and [the API refuses a contradiction](host-6-9-unexpected-success.md). |
| web-2 | A new point dropped the prepared cancellation silently. | A notice names it, and an empty repair is refused. |
| web-3 | Only one spelling of a time was extended to the end of its second. | Every spelling without a fraction is. |
| web-4 | Only the replay recognized the rewind point's rounded time. | The filter test shares that function. |
| web-5 | A finished step's total omits skipped mailboxes, and their comparison is empty. | Reports name them, in the API and on the command line too. |
| web-6 | Any abort revealed the latest committed undo. | After a failure it takes a click. |
| web-7 | The list is from the replay, and the comparison is current. | Both say so. Refreshing the list would need another replay. |
| web-8 | A sender had to be a whole address. | Other text matches as a substring of the envelope sender or the decoded From field. |
| web-9 | Regions were replaced with their focus, or not at all while they had it. Errors came from the API unchanged. | A region restores its focus. `error-text.js` translates option names, and an edit clears the error. |

A mailbox that really fails is made with 131,072 purged messages on a 256 MiB heap.
