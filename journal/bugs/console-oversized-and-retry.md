# The console hid why a mailbox was not repaired, and Retry dropped the notice's wording

**Found** on a list of untested leads, whose author is not recorded.

| How it showed | Cause | Fix | Test in `ConsoleIT` |
| --- | --- | --- | --- |
| A mailbox that was too large appeared only as "Skipped" | The console ignored `oversized_mailboxes` | A card lists them with their errors | `showsWhyAnOversizedMailboxIsNotRepaired` |
| Retry of an aborted undo opened one with the default wording | No response held an aborted undo's wording | An undo's status has `notice`, and Retry sends it | `retriesAndSkipsFailedMailboxesAndShowsAFailedVerification` |

Both tests failed without the fixes. They insert the failed and oversized mailboxes into the status response in the browser.
