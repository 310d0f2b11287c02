# Console drafts and a repeated import (admin-5, admin-8, admin-11)

**Found by** an independent tester (a model), in the area admin.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| admin-5 | After an abort, "Reuse its repair" replaced a colleague's newer filter without a warning | A draft that is made from an undo did not know when its script was written | The draft has the repair's time, and a later activation gives the warning. Retry of an aborted undo refuses in that case. | `ConsoleIT.reusedRepairWarnsOfANewerFilter` |
| admin-11 | A prepared revert stayed when another rewind point was typed in Repair | That field bypassed `setRewindPoint` | It calls it, and clears the boxes | `ConsoleIT.pointThatIsTypedInRepairDropsThePreparedRevert` |
| admin-8 | An import into a missing folder or mailbox got 404, and its repeat with the same key applied | The check before the audit entry refused it, so no shard stored the refusal | The write goes to the shard even then, which refuses it and stores that | `AdminRetryIT.refusedImportStaysRefused` |

The first fix of admin-8 missed emails above 192 KiB: a missing mailbox refuses their first chunk, which has no request id. The append
now follows anyway, with an incomplete upload. The shard stores its refusal, even if the mailbox has just been created, or answers with an
earlier attempt's outcome. `AdminRetryIT.repeatedChunkedImportKeepsItsOutcome` failed without that, and
`operator/refused_chunked_import_applies_on_repeat.py` now exits with 0.
