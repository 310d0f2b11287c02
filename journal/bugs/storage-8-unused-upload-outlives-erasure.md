# A repeated email outlived the erasure bound (storage-8)

**Found by** an independent tester (a model), in the area storage.

**How it showed.** With a retention of a minute, an email that its sender had repeated stayed on disk for an hour after its expunge.

**Cause.** The repeat's upload was unused, and such uploads expired after an hour whatever the retention.

**Fix.** From feature level 3 they expire after the retention window if that is shorter, but not within a minute. This also
covers a refused `APPEND`.

**Cost.** With such a retention, an upload that pauses for longer than it is refused as incomplete.

**Test.** `RetentionTest.unusedUploadDoesNotOutlastAShortWindow`, which failed without the fix.
The tester's script now exits with 0.
