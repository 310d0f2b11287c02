# upload-time, B2, stage-bye, leads 7 and 8: writes during an undo miss P6

**Found** by the fault tests (upload-time), [a changed test](stage-never-catches-up.md) (stage-bye) and a design review (a model).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| upload-time | A large email was answered after 2.7 s, or a minute per chunk. | The wait for memory, each chunk and the storing command had their own timeouts. | `UploadDeadline` passes one deadline into all of them. |
| stage-bye, lead 8 | A write that a stage refused ended with `BYE`. | IMAP closed the connection after any timeout. | During an undo, a write that has certainly not applied gets `NO [UNAVAILABLE]`. |
| B2 | Large mail was deferred for as long as an undo ran. | Each retry started its upload again. | The front-end remembers an interrupted upload by the SHA-256 of its bytes. |
| Lead 7 | A `COPY` of 600 messages waited for a whole cutover. | It retried for 2 minutes. | During an undo, it gets `NO [INUSE]` after 1.5 s. |

The deadline goes into the call, not around its future: only the call knows whether an attempt is still unanswered, and so whether the
outcome is known. Outside an undo, `BYE` stays, because some clients drop a queued action after `NO`.

**Cost.** On a slow shard, large mail is deferred more often during an undo. A client that drops an action after `NO` now does so during a stage.

**What remains.**

- A write that the shard has logged but not answered within 2 s still ends with `BYE` (full-4). An expiry that is checked when the command applies
  would not let the front-end refuse it: the command may have applied in time, with only its answer late.
- A command of several pages has no common deadline, and ends with `BYE` if a later page is refused.
- A retry through another front-end, or after an hour, starts its upload again.
- `LargeUndoIT` accepts `NO [UNAVAILABLE]` and `BYE`. Requiring an `OK` for each write would be a time limit on a loaded machine.

**Tests.** `EmailUploaderTest`, `ShardContractTest` and `AtomicCopyTest`; `history/slow_shard_delays_uploaded_email.py`,
`history/large_copy_waits_for_staged_cutover.py` and `history/write_after_burst_gets_bye_during_stage.py`.
