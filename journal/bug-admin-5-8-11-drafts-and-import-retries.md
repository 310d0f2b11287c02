# Console drafts and a repeated import (admin-5, admin-8, admin-11)

**Found by** an independent tester (a model), in the area admin.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| admin-5 | After an abort, "Reuse its repair" replaced a colleague's newer filter without a warning | A draft that is made from an undo did not know when its script was written | The draft has the repair's time, and a later activation gives the warning. Retry of an aborted undo refuses in that case. | `ConsoleIT.reusedRepairWarnsOfANewerFilter` |
| admin-11 | A prepared revert stayed when another rewind point was typed in Repair | That field bypassed `setRewindPoint` | It calls it, and clears the boxes | `ConsoleIT.pointThatIsTypedInRepairDropsThePreparedRevert` |
| admin-8 | An import into a missing folder or mailbox got 404, and its repeat with the same key applied | The check before the audit entry refused it, so no shard stored the refusal | The write goes to the shard even then, which refuses it and stores that | `AdminRetryIT.refusedImportStaysRefused` |

An email that is uploaded in chunks to a missing mailbox is refused at its first chunk, and that refusal is still not stored.
