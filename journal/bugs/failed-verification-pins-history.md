# A failed verification held the history without a limit

**Found by** a model, while it checked `docs/design/storage.md` against the code.

**Cause.** A shard logs the end of a verification only if no mailbox has failed, so its history pin stays for a retry. Up to
0.3.0 the next undo replaced the shard's only undo state, and that pin. At feature level 4 each undo has its own. A mailbox
that can never be verified, such as one that is too large for the heap, then stopped its shard's retention and erasure.

**Fix.** Each directive names the lowest sequence of a verification that the coordinator may still await. A shard deletes the
unfinished verifications below it, with their pins. A delayed directive cannot reach a later verification, whose sequence is higher.

| Rejected | Why |
| --- | --- |
| The shard drops other verifications whenever an undo opens | Only its leader's memory tells a failed verification from a running one. |
| Marking the state as done | A recovered coordinator that has lost the failure would report a pass. With no state, the shard verifies again. |

**Test.** `FailedVerificationTest`, `ConcurrentUndoCommandsTest.directiveReleasesAVerificationOnlyAfterItHasEnded` and
`ConcurrentUndoTest.droppedVerificationCanBeRepeated`.
