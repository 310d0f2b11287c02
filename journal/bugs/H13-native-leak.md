# H13: release 0.2.0 does not have the native leak

**Noted by** the developers: the unapplied speed work has a fix of a native memory leak, and it was unknown whether 0.2.0
has that leak.

**Result.** It does not. The leak was a Zstandard context that the speed work itself added to `SegmentWriter` and did not
close. In 0.2.0 replay segments use LZ4, which has no native context, and the only Zstandard contexts are those that
`BodyCompression` pools, at most one per thread that uses them at once.

This is from reading both versions. Nothing was changed, and no soak test was run, so other slow growth is not ruled out.
