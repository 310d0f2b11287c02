# Reading a large COPY's record took quadratic time

**Found** in a profile of `StagedCopyUndoTest.cancellationFromAPointAfterItsPagesRemovesTheWholeCopy`, which had come close to its timeout on a busy machine.

**Cause.** `CopyRecords.visitSlices` merged up to 32,768 one-message records into a slice. Protobuf's `mergeFrom(Message)` copies a list of numbers into an array of
the exact new size, so a slice copied about 4 GB.

**Fix.** It merges the serialized record, because the parser grows lists geometrically. The test's Maven run took 51 s instead of 84 s (one run each, on a shared machine).
Results are the same, so there is no new test.
