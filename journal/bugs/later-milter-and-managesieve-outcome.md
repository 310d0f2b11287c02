# A rescan hid a later milter's fields, and ManageSieve denied a change that may have applied

**Found by** independent testers (models), as [leads](../design/testers-leads-0.5.0.md). Both were reproduced only by the tests, which failed without the fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A filter that also tests the `X-Spam-Flag` of a milter after rspamd lost that field in a rescan, so spam went to INBOX. | A replay removes every field with a scanner's name, and the answer restored only those of rspamd's input. | The answer has the stored `X-Spam*` fields of each name that neither scan writes. | `RecordedScanTest` |
| A script command got `NO` after an internal failure of the shard. | That failure arrives as a refusal, but its outcome is unknown. | A write gets `BYE (TRYLATER)`, as after a timeout. | `managesieve.ScriptCommandsTest` |

**Limit.** If a later milter writes a name that rspamd writes too, the stored header does not show whose field is whose, and the filter sees only rspamd's.

**Cost.** Those fields are logged with each answer, within its 64 KiB.
